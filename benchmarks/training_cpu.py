"""CPU time and bytes per row of each step of the nodes' jobs, for one window and its deltas, read from segment files.

python -m benchmarks.training_cpu --tick-rows 200000 --window-rows 2400000
"""

import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import click
import numpy as np
import pyarrow as pa

from draftmark.bench.datasets import create_generator
from draftmark.bench.generator import RowGenerator
from draftmark.model.fitting import files, pilots
from draftmark.model.fitting.limits import choose_file_limits
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.reports import ReportFormat, add_reports, fit_report
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.warm_up import warm_up_fitting
from draftmark.sql.aggregation import And
from draftmark.storage.row_blocks import decode_blocks, encode_blocks
from draftmark.storage.segment_writer import write_segment
from draftmark.storage.segments import Segment
from draftmark.storage.shard_state import TickBlock


def store_rows(directory: Path, generator: RowGenerator, rows: pa.Table) -> Segment:
    """The rows pass through a row block, so that each segment has its own dictionaries, as on a node."""
    (columns,) = encode_blocks(rows, np.arange(len(rows), dtype=np.uint32), np.array([0, len(rows)]))
    rows = decode_blocks(generator.schema, [TickBlock(1, len(rows), columns)], rows.column_names)
    return write_segment(directory, generator.schema, lambda name: rows[name].chunk(0), np.ones(len(rows), np.int64))


class StepMeter:
    def __init__(self) -> None:
        self.cpu_s, self.size_bytes = Counter[str](), Counter[str]()

    def run_step(self, name: str, function: Callable[..., Any], *arguments: Any) -> Any:
        start_s = time.thread_time()
        result = function(*arguments)
        self.cpu_s[name] += time.thread_time() - start_s
        self.size_bytes[name] += len(result) if isinstance(result, bytes) else 0
        return result


def measure_steps(
    generator: RowGenerator, ticks: list[list[Segment]], table_row_count: int, host_count: int
) -> StepMeter:
    """`ticks` has the segment of each reporter, by tick."""
    schema, settings, meter, reporter_count = generator.schema, FittingSettings(), StepMeter(), len(ticks[0])
    row_count, run_step = sum(segment.row_count for tick in ticks for segment in tick), meter.run_step
    by_reporter = list(zip(*ticks, strict=True))

    def read_rows(*segments: Segment) -> Iterator[pa.Table]:
        for segment in segments:
            yield from segment.read_rows(schema, 0, 1, [column.name for column in schema.columns], And(), [])

    def build_file(kind: str, report_format: ReportFormat, groups: Any, deltas: list[files.EncodedFile]) -> bytes:
        reports = [
            run_step(f"{kind}: reports", fit_report, schema, shared, report_format, read_rows(*group), seed, settings)
            for seed, group in enumerate(groups, len(deltas) * reporter_count)
        ]
        synopsis = run_step(f"{kind}: sum", add_reports, None, reports, shared, report_format, settings)
        if not report_format.is_delta:
            synopsis = run_step("window: sample", files.attach_deltas, synopsis, deltas, shared, level)
        return run_step(f"{kind}: file", files.encode_file, synopsis, shared, report_format.is_delta, 0, settings)

    list(read_rows(ticks[0][0]))  # It loads the kernels.
    run_step("(reading once)", lambda: [sum(map(len, read_rows(*group))) for group in by_reporter])
    pilot = pilots.Pilot(schema, settings)
    for seed, group in enumerate(by_reporter):
        report = run_step(
            "plan: reports", pilots.draw_pilot_report, schema, row_count, read_rows(*group), seed, settings
        )
        run_step("plan: sum", pilot.add_report, report)
    scope = pilots.PlanScope(table_row_count, host_count, reporter_count)
    shared = decode_plan(run_step("plan: file", lambda: pilots.create_plan_file(pilot, scope, None, settings).content))
    level, deltas = choose_file_limits(schema, shared, row_count, table_row_count, None, settings).level, []
    for tick in ticks:
        content = build_file("delta", ReportFormat(True, host_count, level), [[each] for each in tick], deltas)
        deltas.append(files.EncodedFile(content, shared))
    build_file("window", ReportFormat(False, host_count), by_reporter, deltas)
    return meter


@click.command(context_settings={"show_default": True})
@click.option("--generator", "generator_name", default="freight")
@click.option("--seed", default=1)
@click.option("--hosts", "host_count", default=3, help="It decides the detail of the reports.")
@click.option("--reporters", "reporter_count", default=3)
@click.option("--tick-rows", "tick_row_count", default=200_000)
@click.option("--window-rows", "window_row_count", default=2_400_000)
@click.option("--table-rows", "table_row_count", default=20_000_000, help="It decides the plan and the sampling rate.")
def main(
    generator_name: str,
    seed: int,
    host_count: int,
    reporter_count: int,
    tick_row_count: int,
    window_row_count: int,
    table_row_count: int,
) -> None:
    warm_up_fitting()
    generator = create_generator(generator_name, seed, window_row_count, "arrival")
    part_row_count = tick_row_count // reporter_count
    with tempfile.TemporaryDirectory() as path:
        ticks = [
            [
                store_rows(
                    Path(path), generator, generator.generate_batch(start + index * part_row_count, part_row_count)
                )
                for index in range(reporter_count)
            ]
            for start in range(0, window_row_count - tick_row_count + 1, tick_row_count)
        ]
        meter = measure_steps(generator, ticks, table_row_count, host_count)
    row_count = len(ticks) * reporter_count * part_row_count
    click.echo(f"{'step':16} {'ns a row':>10} {'ms in all':>10} {'% of raw':>10}")
    for name, cpu_s in meter.cpu_s.items():
        share = 100 * meter.size_bytes[name] / (row_count * generator.schema.raw_row_bytes)
        click.echo(f"{name:16} {1e9 * cpu_s / row_count:10.0f} {1e3 * cpu_s:10.0f} {share:10.2f}")


if __name__ == "__main__":
    main()
