"""CPU nanoseconds per row that one host spends on each step of training, from its segment files.

The merger's messages are kept in DIRECTORY, so a copy of this file measures other commits on the same plan.
"""

import json
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from draftmark.bench.datasets import create_generator
from draftmark.bench.generator import RowGenerator
from draftmark.model.delta import build_delta, choose_sample_rate
from draftmark.model.training.sizing import choose_limits, compute_budget_bytes
from draftmark.model.training.window_training import WindowMerger, answer_request
from draftmark.sql.aggregation import And
from draftmark.storage.row_blocks import decode_blocks, encode_blocks
from draftmark.storage.segment_writer import write_segment
from draftmark.storage.segments import Segment
from draftmark.storage.shard_state import RowBlock

_SEGMENT_ROW_COUNT = 500_000


def generate_host_rows(generator: RowGenerator, host_index: int, row_count: int) -> Iterator[pa.Table]:
    for start in range(0, row_count, _SEGMENT_ROW_COUNT):
        yield generator.generate_batch(host_index * row_count + start, min(_SEGMENT_ROW_COUNT, row_count - start))


def store_rows(directory: Path, generator: RowGenerator, rows: pa.Table) -> Segment:
    """The rows pass through a row block, so that each segment has its own dictionaries, as on a node."""
    (columns,) = encode_blocks(rows, np.arange(len(rows), dtype=np.uint32), np.array([0, len(rows)]))
    rows = decode_blocks(generator.schema, [RowBlock(1, len(rows), columns)], rows.column_names)
    return write_segment(directory, generator.schema, lambda name: rows[name].chunk(0), np.ones(len(rows), np.int64))


def write_requests(directory: Path, generator: RowGenerator, host_count: int, row_count: int, is_settled: bool) -> None:
    schema, total_row_count = generator.schema, host_count * row_count
    budget_bytes = compute_budget_bytes(schema, total_row_count, is_settled)
    merger = WindowMerger(schema, choose_limits(schema, total_row_count, budget_bytes, host_count, is_settled))
    request = merger.request_summaries()
    for host_index in range(host_count):
        merger.add_summary(answer_request(request, generate_host_rows(generator, host_index, row_count), host_index))
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "summary").write_bytes(request)
    (directory / "report").write_bytes(merger.request_reports())


@click.command(context_settings={"show_default": True})
@click.option("--generator", "generator_name", default="freight")
@click.option("--seed", default=1)
@click.option("--hosts", "host_count", default=40)
@click.option("--host-rows", "row_count", default=4_000_000)
@click.option("--settled", "is_settled", is_flag=True)
@click.argument("directory", type=click.Path(path_type=Path))
def main(generator_name: str, seed: int, host_count: int, row_count: int, is_settled: bool, directory: Path) -> None:
    generator = create_generator(generator_name, seed, host_count * row_count, "arrival")
    directory /= f"{generator_name}-{seed}-{host_count}-{row_count}-{is_settled}"
    if not (directory / "report").exists():
        write_requests(directory, generator, host_count, row_count, is_settled)
    schema, sample_rate = generator.schema, choose_sample_rate(host_count * _SEGMENT_ROW_COUNT)
    with tempfile.TemporaryDirectory() as path:
        segments = [store_rows(Path(path), generator, rows) for rows in generate_host_rows(generator, 0, row_count)]

        def read_rows(*selected: Segment) -> Iterator[pa.Table]:
            for segment in selected:
                yield from segment.read_rows(schema, 0, 1, [column.name for column in schema.columns], And(), [])

        def measure_step(run_step: Callable[[], object]) -> int:
            start_s = time.process_time()
            run_step()
            return round(1e9 * (time.process_time() - start_s) / row_count)

        steps: dict[str, Callable[[], object]] = {
            "read_ns": lambda: sum(map(len, read_rows(*segments))),
            "delta_ns": lambda: [build_delta(schema, read_rows(segment), sample_rate, 0) for segment in segments],
            "summary_ns": lambda: answer_request((directory / "summary").read_bytes(), read_rows(*segments), 0),
            "report_ns": lambda: answer_request((directory / "report").read_bytes(), read_rows(*segments), 0),
        }
        # The first run of a step also loads its kernels.
        click.echo(json.dumps({name: min(measure_step(step), measure_step(step)) for name, step in steps.items()}))


if __name__ == "__main__":
    main()
