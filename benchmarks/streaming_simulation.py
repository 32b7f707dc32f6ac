"""Streams a generator's rows through simulated hosts, with the steps of the nodes' jobs. No row is stored.

Rows reach the reporters in small batches in turn, as under the placement `arrival`. Jobs take no simulated time. On
many hosts, the three that hold a window's delta files each attach the sample to a copy of the merged report, so the
sample is not copied again. The windows of one plan run in parallel processes.
"""

import multiprocessing
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from typing import NamedTuple

import numpy as np
import xxhash
from msgspec.structs import replace

from draftmark.bench.simulated_cluster import group_delta_shards
from draftmark.model.coding.synopsis_format import decode_synopsis
from draftmark.model.fitting import files, pilots, policy
from draftmark.model.fitting.coarsening import thin_sample
from draftmark.model.fitting.limits import choose_file_limits
from draftmark.model.fitting.merging import merge_synopses
from draftmark.model.fitting.messages import decode_plan
from draftmark.model.fitting.reports import ReportFormat, add_reports, fit_report

_MAX_TICK_ROW_COUNT = 4_000_000  # 2M rows/s for 2 s.
_MIN_TICK_COUNT = 100
_BATCH_ROW_COUNT = 1000
_CHUNK_BATCH_COUNT = 128
_FURTHER_COPY_COUNT = 2

_simulation = None  # Set before each fork, so that workers inherit it without pickling.


class PlanFiles(NamedTuple):
    plan: bytes
    windows: list[bytes]
    deltas: list[bytes]  # Those since the last window.


class _Simulation:
    def __init__(self, generator, settings, host_count, seed, has_one_reporter):
        self.planned_reporter_count = len(group_delta_shards(list(range(host_count)), host_count))
        self.reporter_count = 1 if has_one_reporter else self.planned_reporter_count
        lossless_share = settings.lossless_report_share * self.reporter_count / self.planned_reporter_count
        self.generator, self.schema, self.host_count = generator, generator.schema, host_count
        self.settings = replace(settings, lossless_report_share=lossless_share)
        self.tick_row_count = min(_MAX_TICK_ROW_COUNT, -(-generator.total_row_count // _MIN_TICK_COUNT))
        self.seed, self.costs, self.shared = seed, Counter(), None

    @contextmanager
    def measure_cpu(self, stage):
        """Add the CPU time to `stage`, except for that of nested stages."""
        start = time.process_time() - self._sum_cpu()
        yield
        self.costs["cpu", stage] += time.process_time() - self._sum_cpu() - start

    def _sum_cpu(self):
        return sum(value for (unit, _), value in self.costs.items() if unit == "cpu")

    def derive_seed(self, *labels):
        return xxhash.xxh3_64_intdigest(repr(labels).encode(), self.seed)

    def read_rows(self, rows, reporter, rate=1.0):
        """Yield the row count of each chunk of a reporter's `rows`, and a uniform sample of it."""
        batch_starts = np.arange(rows.start // _BATCH_ROW_COUNT, -(-rows.stop // _BATCH_ROW_COUNT))
        batch_starts = batch_starts[batch_starts % self.reporter_count == reporter] * _BATCH_ROW_COUNT
        random, batch_count = np.random.default_rng(self.derive_seed(rows, reporter)), int(_CHUNK_BATCH_COUNT / rate)
        for first in range(0, len(batch_starts), batch_count):
            with self.measure_cpu("generator"):
                indices = (batch_starts[first : first + batch_count, None] + np.arange(_BATCH_ROW_COUNT)).ravel()
                indices = indices[(indices >= rows.start) & (indices < rows.stop)]
                chunk = self.generator.generate_rows(
                    indices[random.random(len(indices)) < rate] if rate < 1 else indices
                )
            yield len(indices), chunk

    def replace_plan(self, row_count):
        """Plan for the rows after the first `row_count`, and return the plan's file and the rows of a window."""
        schema, settings = self.schema, self.settings
        with self.measure_cpu("planning"):
            pilot, rate = pilots.Pilot(schema, settings), pilots.choose_counted_rate(schema, row_count, settings)
            for reporter in range(self.reporter_count):
                chunks, seed = self.read_rows(range(row_count), reporter, rate), self.derive_seed(row_count, reporter)
                pilot.add_report(report := pilots.fit_pilot_report(schema, row_count, chunks, seed, settings))
                self.costs["traffic", "pilots"] += len(report)
            scope = pilots.PlanScope(row_count, self.host_count, self.planned_reporter_count)
            data, window_row_count, max_row_count = pilots.create_plan_file(
                pilot, scope, self.shared and self.shared.plan, settings
            )
            self.shared = decode_plan(data)
        self.costs["traffic", "plans"] += (self.reporter_count + _FURTHER_COPY_COUNT) * len(data)
        self.costs["files", "plans"] += len(data)
        tick_count = min(-(-window_row_count // self.tick_row_count), max_row_count // self.tick_row_count)
        return data, max(tick_count, 1) * self.tick_row_count

    def choose_level(self, rows):
        return choose_file_limits(self.schema, self.shared, len(rows), rows.stop, None, self.settings).level

    def encode_file(self, kind, synopsis, is_delta, rows):
        with self.measure_cpu(f"{kind}: encode"):
            return files.encode_file(synopsis, self.shared, is_delta, self.derive_seed(kind, rows), self.settings)

    def collect_reports(self, kind, rows, report_format):
        def fetch_report(reporter):
            chunks, seed = (
                (chunk for _, chunk in self.read_rows(rows, reporter)),
                self.derive_seed(kind, rows, reporter),
            )
            with self.measure_cpu(f"{kind}: fit and encode"):
                data = fit_report(self.schema, self.shared, report_format, chunks, seed, self.settings)
            self.costs["traffic", kind] += len(data)
            return data

        with self.measure_cpu(f"{kind}: decode and add"):
            reports = map(fetch_report, range(self.reporter_count))
            total = add_reports(None, reports, self.shared, report_format, self.settings)
        self.costs["rows", kind] += total.row_count
        return total

    def write_delta_files(self, rows):
        for start in rows[:: self.tick_row_count]:
            tick = range(start, min(start + self.tick_row_count, rows.stop))
            delta = self.collect_reports("deltas", tick, ReportFormat(True, self.host_count, self.choose_level(tick)))
            self.costs["rows", "sampled"] += len(delta.sample.levels)
            data = self.encode_file("delta files", delta, True, tick)
            self.costs["traffic", "copies of delta files"] += _FURTHER_COPY_COUNT * len(data)
            yield data

    def write_window_file(self, rows, delta_files):
        report = self.collect_reports("reports", rows, ReportFormat(False, self.host_count))
        has_many_hosts = self.host_count > self.settings.max_full_host_count
        if has_many_hosts:
            data = self.encode_file("merged reports", report, False, rows)
            self.costs["traffic", "copies of merged reports"] += (1 + _FURTHER_COPY_COUNT) * len(data)
            report = decode_synopsis(data, self.shared.reference)
        with self.measure_cpu("window files: attach sample"):
            deltas = (files.EncodedFile(data, self.shared) for data in delta_files)
            window = files.attach_deltas(report, deltas, self.shared, self.choose_level(rows))
        data = self.encode_file("window files", window, False, rows)
        if not has_many_hosts:
            self.costs["traffic", "copies of window files"] += _FURTHER_COPY_COUNT * len(data)
        return data

    def write_files(self, rows, is_closed):
        """Return the file of the window of `rows`, or those of its deltas if it is still open."""
        contents = list(self.write_delta_files(rows))
        contents = [self.write_window_file(rows, contents)] if is_closed else contents
        self.costs["files", "windows" if is_closed else "deltas"] += sum(map(len, contents))
        return contents


def _write_files(rows, is_closed):
    _simulation.costs = Counter()
    return _simulation.write_files(rows, is_closed), _simulation.costs


def simulate_stream(generator, settings, host_count, process_count, stop_row=None, seed=0, has_one_reporter=False):
    """Return the files of each plan after the first `stop_row` rows, and the costs by (unit, kind).

    With `has_one_reporter`, one report has all rows of a job, under the plan and precision of `host_count` hosts.
    Rounding adds the same variance for each row, so the files are equivalent, but the costs are far lower.
    """
    global _simulation
    _simulation = simulation = _Simulation(generator, settings, host_count, seed, has_one_reporter)
    all_files, start, stop_row = [], 0, stop_row or generator.total_row_count
    while start < stop_row:
        planned_row_count = max(start, min(simulation.tick_row_count, stop_row))
        plan_file, window_row_count = simulation.replace_plan(planned_row_count)
        starts = range(start, min(stop_row, settings.plan_growth_factor * planned_row_count), window_row_count)
        windows = [range(first, min(first + window_row_count, stop_row)) for first in starts]
        # The stream stops before its last window closes, so that the deltas are part of the result.
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("fork")) as pool:
            results = list(pool.map(_write_files, windows, [rows.stop < stop_row for rows in windows]))
        for _, costs in results:
            simulation.costs.update(costs)
        start = windows[-1].stop
        delta_files = results.pop()[0] if start == stop_row else []
        all_files.append(PlanFiles(plan_file, [contents[0] for contents, _ in results], delta_files))
    return all_files, simulation.costs


def _merge_files(contents, shared):
    return merge_synopses(decode_synopsis(data, shared.reference) for data in contents)


def load_live_synopses(all_files, settings):
    """Return what a gateway holds, oldest first. It thins older samples to the rate of the table's present size."""
    plans = [(each, decode_plan(each.plan)) for each in all_files]
    windows = [(_merge_files(each.windows, shared), shared) for each, shared in plans if each.windows]
    deltas = [_merge_files(each.deltas, shared) for each, shared in plans if each.deltas]
    row_count = sum(each.row_count for each in deltas) + sum(each.row_count for each, _ in windows)
    windows = [
        thin_sample(each, policy.choose_sample_level(each.schema, shared, row_count, settings))
        for each, shared in windows
    ]
    return [*policy.combine_old_plans(windows, settings), *deltas]


def format_costs(costs, schema, row_count):
    raw_bytes, lines = schema.raw_row_bytes * row_count, []
    units = {
        "traffic": ("traffic, % of raw bytes", 100 / raw_bytes),
        "files": ("files, % of raw bytes", 100 / raw_bytes),
        "cpu": ("CPU, ns per row", 1e9 / row_count),
        "rows": ("rows processed per row", 1 / row_count),
    }
    for unit, (title, factor) in units.items():
        values = {kind: factor * value for (own_unit, kind), value in sorted(costs.items()) if own_unit == unit}
        lines.append(title + ("" if unit == "rows" else f": {sum(values.values()):.2f}"))
        lines += [f"  {kind}: {value:.3f}" for kind, value in values.items()]
    return "\n".join(lines)
