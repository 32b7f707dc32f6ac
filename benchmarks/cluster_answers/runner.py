"""Loads one table into a running cluster, and records its `model` answers and their truths in five states."""

import argparse
import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pandas as pd

import draftmark
from benchmarks.cluster_answers.cells import are_frames_equal, compute_selection_error, convert_to_frame, match_cells
from benchmarks.cluster_answers.queries import make_queries
from benchmarks.cluster_answers.tables import TABLES, format_create_table, make_campaigns

BATCH_ROW_COUNT = 50_000
FULL_EFFORT_TIMEOUT_MS = 10_000
OVERLOAD_THREAD_COUNT = 60


def connect_to_cluster(directory):
    description = json.loads((Path(directory) / "cluster.json").read_text())
    return draftmark.connect([gateway["http_url"] for gateway in description["gateways"]], token=description["token"])


class TableRun:
    def __init__(self, client, table_name, placement, cluster_name, output_directory):
        self.client = client
        self.specification = TABLES[table_name]
        self.rows = self.specification.make_rows()
        self.queries = make_queries(table_name, self.rows)
        self.name = None
        self.output_directory = output_directory
        self.labels = {"table": table_name, "placement": placement, "cluster": cluster_name}
        self.database = duckdb.connect(config={"threads": 2})
        self.database.from_arrow(self.rows).create("source")
        self.database.from_arrow(make_campaigns()).create("campaigns")

    @contextmanager
    def create_table(self):
        placement = self.labels["placement"]
        self.name = f"{self.labels['table']}_{placement}_{uuid.uuid4().hex[:6]}"
        campaigns = make_campaigns()
        self.client.query(format_create_table("IF NOT EXISTS campaigns", campaigns))
        self.client.insert("campaigns", campaigns, idempotency_key="campaigns")
        group_columns = ", ".join(self.specification.group_columns)
        options = f"time_column = 'ts', group_columns = '{group_columns}', placement = '{placement}'"
        self.client.query(format_create_table(self.name, self.rows, options))
        yield
        self.client.query(f"DROP TABLE {self.name}")

    def request_answer(self, query, **options):
        """Returns the answer or the error, and the seconds that it took."""
        started = time.monotonic()
        try:
            result = self.client.query(query.format_sql(self.name), mode="model", **options)
        except draftmark.DraftmarkError as error:
            result = error
        return result, time.monotonic() - started

    def request_answers(self, queries):
        return [self.request_answer(query, timeout_ms=FULL_EFFORT_TIMEOUT_MS) for query in queries]

    def request_answers_while_streaming(self):
        """Inserts every row, and spreads the queries over the last two thirds of the batches."""
        offsets = range(0, len(self.rows), BATCH_ROW_COUNT)
        reader_responses = []
        with ThreadPoolExecutor(1) as executor:
            for offset in offsets:
                self.client.insert(self.name, self.rows.slice(offset, BATCH_ROW_COUNT))
                progress = max(0, 1.5 * (offset + BATCH_ROW_COUNT) / len(self.rows) - 0.5)
                for query in self.queries[len(reader_responses) : round(progress * len(self.queries))]:
                    reader_responses.append(executor.submit(self.request_answers, [query]))
                time.sleep(0.5)
        return [future.result()[0] for future in reader_responses]

    def request_answers_under_overload(self):
        """Sends each query four times, with distinct `max_error` values to defeat the cache, and keeps the third."""
        requests = [(query, 0.02 + index * 1e-9) for index in range(4) for query in self.queries]
        with ThreadPoolExecutor(OVERLOAD_THREAD_COUNT) as executor:
            responses = list(executor.map(lambda pair: self.request_answer(pair[0], max_error=pair[1]), requests))
        return responses[2 * len(self.queries) : 3 * len(self.queries)]

    def compute_truths(self):
        return [
            convert_to_frame(query, self.database.sql(query.format_sql("source", is_truth=True)).to_arrow_table())
            for query in self.queries
        ]

    def request_exact(self, query, **options):
        answer = self.client.query(query.format_sql(self.name, is_truth=True), mode="exact", **options)
        return convert_to_frame(query, answer.to_arrow())

    def request_truth_at_watermark(self, query, result):
        if isinstance(result, draftmark.DraftmarkError):
            return None
        return self.request_exact(query, as_of=result.watermark, lagging_shards=result.lagging_shards)

    def check_exact_mode(self, truths):
        for query, truth in zip(self.queries, truths, strict=True):
            if not are_frames_equal(self.request_exact(query), truth):
                print("exact differs from DuckDB:", query.format_sql(self.name), flush=True)

    def record_state(self, state, responses, truths):
        cells, outcomes = [], []
        for index, (query, (result, seconds), truth) in enumerate(zip(self.queries, responses, truths, strict=True)):
            labels = {**self.labels, "run": self.name, "state": state, "query": index, "query_class": query.query_class}
            outcome = {**labels, "sql": query.format_sql(self.labels["table"]), "seconds": seconds}
            outcomes.append(outcome)
            if isinstance(result, draftmark.DraftmarkError):
                outcome.update(status=result.code, message=str(result))
                continue
            answer = convert_to_frame(query, result.to_arrow())
            outcome.update(status=result.status, max_error_met=result.max_error_met)
            if query.selection:
                outcome["selection_error"] = compute_selection_error(query, answer, truth)
            else:
                outcome["missing_group_count"] = len(truth.index.difference(answer.index))
            cells.append(match_cells(query, answer, truth).assign(**labels, max_error_met=result.max_error_met))
        pd.concat(cells).to_parquet(self.output_directory / f"{self.name}.{state}.cells.parquet")
        pd.DataFrame(outcomes).to_parquet(self.output_directory / f"{self.name}.{state}.outcomes.parquet")
        print(time.strftime("%T"), self.name, state, flush=True)

    def run_states(self, should_check_exact):
        with self.create_table():
            streaming_responses = self.request_answers_while_streaming()
            stopped_responses = self.request_answers(self.queries)
            truths = self.compute_truths()
            self.record_state("stopped", stopped_responses, truths)
            results = [result for result, _ in streaming_responses]
            with ThreadPoolExecutor(2) as executor:
                streaming_truths = list(executor.map(self.request_truth_at_watermark, self.queries, results))
            self.record_state("streaming", streaming_responses, streaming_truths)
            if should_check_exact:
                self.check_exact_mode(truths)
            self.client.query(f"DELETE FROM {self.name} WHERE {self.specification.delete_condition}")
            deleted_responses = self.request_answers(self.queries)
            self.database.execute(f"DELETE FROM source WHERE {self.specification.delete_condition}")
            truths = self.compute_truths()
            self.record_state("deleted", deleted_responses, truths)
            self.client.query(f"OPTIMIZE TABLE {self.name}")
            self.record_state("optimized", self.request_answers(self.queries), truths)
            self.record_state("overloaded", self.request_answers_under_overload(), truths)

    def run_redraws(self, redraw_count):
        """Loads the same rows into `redraw_count` new tables, each of which draws its own sample."""
        truths = self.compute_truths()
        for _ in range(redraw_count):
            with self.create_table():
                self.client.insert(self.name, self.rows)
                self.record_state("loaded", self.request_answers(self.queries), truths)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True, help="the directory of `draftmark cluster up`")
    parser.add_argument("--output-directory", type=Path, required=True)
    parser.add_argument("--table", choices=TABLES, required=True)
    parser.add_argument("--placement", choices=("key", "arrival"), required=True)
    parser.add_argument("--check-exact", action="store_true", help="also compare `exact` mode with DuckDB")
    parser.add_argument("--redraw-count", type=int, help="instead of the five states, load the table this many times")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    with connect_to_cluster(arguments.directory) as client:
        run = TableRun(
            client, arguments.table, arguments.placement, arguments.directory.name, arguments.output_directory
        )
        if arguments.redraw_count:
            run.run_redraws(arguments.redraw_count)
        else:
            run.run_states(arguments.check_exact)


if __name__ == "__main__":
    main()
