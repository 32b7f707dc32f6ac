from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import get_args

import duckdb
import pyarrow as pa
import pytest

from draftmark.bench import truth
from draftmark.bench.accuracy import score_models
from draftmark.bench.datasets import create_generator
from draftmark.bench.offline_models import ModelState, StateName, build_models
from draftmark.bench.own_queries import read_own_statements
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.verify import count_inexact_cells
from experiments.placement import ShardedRows


def test_basic_mix_has_the_stated_shares_and_no_repeats():
    queries = generate_queries(create_generator("freight", 1, 100_000), "basic", 4000, 1)
    classes = Counter(query.query_class for query in queries)
    assert [classes[name] for name in ("lane", "top_lanes", "carrier", "hour", "total")] == [400, 800, 1000, 1000, 400]
    filter_counts = Counter(query.filter_count for query in queries)
    assert [filter_counts[count] / 4000 for count in range(4)] == pytest.approx([0.25, 0.4, 0.25, 0.1], abs=0.025)
    assert len({query.conditions for query in queries}) == 4000


def test_standard_mix_filters_and_groups_on_every_category():
    queries = generate_queries(create_generator("shipments_3", 1, 20_000), "standard", 3000, 1)
    assert {query.filter_count for query in queries} == set(range(6))
    filtered = {condition.split()[0] for query in queries for condition in query.conditions}
    grouped = {key for query in queries for key in query.group_by}
    assert filtered & grouped >= {"lane", "carrier", "event_type", "status", "is_hazmat"}
    assert not {"customer_id", "promised_date"} & {item.column for query in queries for item in query.aggregates}


def test_truths_of_prefixes_count_only_their_rows(monkeypatch):
    generator, row_counts = create_generator("payments", 2, 3000), [2500, 400, 1000, 3000]
    monkeypatch.setattr(truth, "_CHUNK_RAW_BYTES", 1000 * generator.schema.raw_row_bytes)
    truths = truth.compute_truths(generator, [BenchmarkQuery("total", "payments", ())] * 4, 2, row_counts)
    assert [item["row_count"][0].as_py() for item in truths] == row_counts


@pytest.mark.parametrize(
    ("name", "statement_count"),
    [("shipments_2", 82), ("ad_bids", 58), ("cdn_requests", 28), ("mobile_usage", 20), ("lineitem", 4), ("flights", 9)],
)
def test_duckdb_answers_to_own_statements_score_as_exact(name, statement_count):
    generator, queries = create_generator(name, 1, 20_000), read_own_statements(name, name)
    assert len(queries) == statement_count
    with duckdb.connect(config={"threads": 1}) as database, ThreadPoolExecutor(1) as pool:
        truth.create_tables(database, generator)
        truth.insert_rows(database, generator, range(generator.total_row_count), pool)
        for query, expected in zip(queries, truth.compute_truths(generator, queries, 1), strict=True):
            assert count_inexact_cells(query, database.sql(query.sql).to_arrow_table(), expected) == 0, query.sql


@pytest.mark.parametrize("name", ["freight", "payments"])
def test_chunked_truth_equals_duckdb_on_the_whole_table(name, monkeypatch):
    generator = create_generator(name, 2, 30_000)
    queries = [query for mix in ("standard", "stress") for query in generate_queries(generator, mix, 32, 2)]
    queries = [query for query in queries if query.is_additive]
    monkeypatch.setattr(truth, "_CHUNK_RAW_BYTES", 11_000 * generator.schema.raw_row_bytes)
    with duckdb.connect(config={"threads": 1}) as database:
        database.from_arrow(generator.generate_batch(0, 30_000)).create(generator.schema.name)
        for query, expected in zip(queries, truth.compute_truths(generator, queries, 2), strict=True):
            answer = database.sql(query.sql).to_arrow_table()
            assert count_inexact_cells(query, answer, expected) == 0, query.sql


def test_truth_cache_is_reused_only_for_the_same_rows(tmp_path, monkeypatch):
    generator = create_generator("payments", 1, 5000)
    queries = generate_queries(generator, "standard", 5, 1)
    expected = list(truth.load_truths(generator, queries, 1, tmp_path))
    assert list(truth.load_truths(create_generator("payments", 2, 5000), queries, 1, tmp_path)) != expected
    assert list(truth.load_truths(generator, queries, 1, tmp_path, [2000] * 5)) != expected
    monkeypatch.delattr(truth, "insert_rows")
    assert list(truth.load_truths(generator, queries, 1, tmp_path)) == expected


@pytest.mark.parametrize("placement", ["key", "arrival"])
def test_shards_partition_the_rows_evenly(placement):
    generator = create_generator("freight", 3, 100_000, placement)
    with ThreadPoolExecutor(2) as pool:
        shards = ShardedRows(generator, range(20_000, 80_000), 20, pool)
    rows = pa.concat_tables(chunk for shard_id in shards.shard_ids for chunk in shards.read_shard(shard_id))
    assert rows["event_time"].sort() == generator.generate_batch(20_000, 60_000)["event_time"].sort()
    assert shards.row_counts.max() < 2 * shards.row_counts.mean()


@pytest.mark.parametrize(
    "state", [*(ModelState(name, 3) for name in get_args(StateName)), ModelState("streaming", 500)]
)
def test_offline_models_cover_every_row_and_answer_every_class(state):
    generator = create_generator("payments", 4, 60_000)
    queries = [query for mix in ("standard", "stress") for query in generate_queries(generator, mix, 16, 4)]
    model_set = build_models(generator, state, 2).open_model_set()
    result = score_models(generator.schema, model_set, queries, truth.compute_truths(generator, queries, 2))
    (summary,) = result.build_report("CPU")["all cells"]
    assert sum(model.row_count for model in model_set.models) == 60_000
    assert (result.refusals, summary["missing"]) == ([], 0)
    assert summary["cover_95"] >= 95
