"""Makes a plan from what the hosts report: parts of a pilot sample, and the rows of each stratum."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from draftmark.arrays.table_sizes import measure_decoded_table
from draftmark.catalog.schema import TableSchema
from draftmark.model.coding.reference import create_reference
from draftmark.model.fitting import policy
from draftmark.model.fitting.folding import fit_synopsis
from draftmark.model.fitting.grid_limits import MAX_GRID_VALUE_COUNT
from draftmark.model.fitting.limits import compute_max_row_count
from draftmark.model.fitting.messages import SharedPlan, encode_plan
from draftmark.model.fitting.plan import Plan
from draftmark.model.fitting.planning import choose_pilot_rate, create_counting_plan, draw_pilot
from draftmark.model.fitting.reports import ReportFormat, add_reports, create_initial_plan, fit_report
from draftmark.model.fitting.resolutions import Budget
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.synopsis.parts import Synopsis, Tier

_COUNTS_FORMAT = ReportFormat(is_delta=False, host_count=1, is_lossless=True)
_MAX_PILOT_BYTES = 128 << 20
# The strata are counted in a uniform sample of this many rows, or of this share if that is more.
_MIN_COUNTED_ROW_COUNT, _MIN_COUNTED_SHARE = 4_000_000, 1 / 16
_WRITE_OPTIONS = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False, unify_dictionaries=True)
_READ_OPTIONS = pa.ipc.IpcReadOptions(use_threads=False)


class _PilotReport(msgspec.Struct, frozen=True, array_like=True):
    read_row_count: int
    rows: bytes  # An Arrow stream.
    counts: bytes  # A report in _COUNTS_FORMAT.


class PlanScope(NamedTuple):
    table_row_count: int
    host_count: int
    reporter_count: int
    settled_window_count: int = 0  # 0 for a streaming plan.


class PlanFile(NamedTuple):
    content: bytes
    window_row_count: int
    max_window_row_count: int


def _create_counts_plan(schema: TableSchema, settings: FittingSettings) -> SharedPlan:
    """Return the initial plan without extremes, and with a reference that each host derives from no rows.

    The reference includes the encoded schema, and must have the same bytes in each release of a rolling upgrade.
    """
    schema = replace(schema, lineage_id=msgspec.UNSET)
    shared = create_initial_plan(schema, settings)
    sets = (
        replace(each, tiers=(), default=replace(each.default, has_extremes=False)) for each in shared.plan.stratum_sets
    )
    plan = replace(shared.plan, stratum_sets=tuple(sets))
    return shared._replace(plan=plan, reference=create_reference(fit_synopsis(schema, plan, [])))


def choose_counted_rate(schema: TableSchema, row_count: int, settings: FittingSettings) -> float:
    """Return the share of `row_count` rows in which the strata are counted. The pilot sample is a part of them."""
    pilot_rate = choose_pilot_rate(schema, row_count, settings)
    return min(max(_MIN_COUNTED_ROW_COUNT / max(row_count, 1), _MIN_COUNTED_SHARE, pilot_rate), 1)


def draw_pilot_report(
    schema: TableSchema, row_count: int, chunks: Iterable[pa.Table], seed: int, settings: FittingSettings
) -> bytes:
    """Return the report on `chunks`, which are some of `row_count` rows."""
    rate, random = choose_counted_rate(schema, row_count, settings), np.random.default_rng(seed)

    def draw_rows(chunk: pa.Table) -> tuple[int, pa.Table]:
        return len(chunk), chunk.take(np.flatnonzero(random.random(len(chunk)) < rate)) if rate < 1 else chunk

    return fit_pilot_report(schema, row_count, map(draw_rows, chunks), seed, settings)


def fit_pilot_report(
    schema: TableSchema, row_count: int, chunks: Iterable[tuple[int, pa.Table]], seed: int, settings: FittingSettings
) -> bytes:
    """`chunks` has the row count and the counted rows of each chunk. Long rows get a lower pilot sampling rate."""
    pilot_rate, parts = choose_pilot_rate(schema, row_count, settings), [schema.to_arrow().empty_table()]
    counted_rate, read_row_count = choose_counted_rate(schema, row_count, settings), 0

    def draw_parts() -> Iterator[pa.Table]:
        nonlocal read_row_count
        for chunk_row_count, rows in chunks:
            read_row_count += chunk_row_count
            total_bytes = measure_decoded_table(rows) * row_count / max(len(rows), 1)
            rate = min(pilot_rate, _MAX_PILOT_BYTES / max(total_bytes, 1)) / counted_rate
            parts.append(draw_pilot(schema, [rows], rate, seed ^ len(parts)))
            yield rows

    counts = fit_report(schema, _create_counts_plan(schema, settings), _COUNTS_FORMAT, draw_parts(), seed, settings)
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), parts[0].schema, options=_WRITE_OPTIONS) as writer:
        writer.write(pa.concat_tables(parts).combine_chunks())
    return msgspec.msgpack.encode(_PilotReport(read_row_count, sink.getvalue().to_pybytes(), counts))


class Pilot:
    """The sum of the hosts' reports."""

    def __init__(self, schema: TableSchema, settings: FittingSettings) -> None:
        self._shared, self._settings = _create_counts_plan(schema, settings), settings
        self.read_row_count = 0  # From which `rows` and the rows of `counts` were drawn.
        self.rows = schema.to_arrow().empty_table()
        self.counts = fit_synopsis(schema, self._shared.plan, [])

    def add_report(self, content: bytes) -> None:
        report = msgspec.msgpack.decode(content, type=_PilotReport)
        self.read_row_count += report.read_row_count
        self.rows = pa.concat_tables([self.rows, pa.ipc.open_stream(report.rows, options=_READ_OPTIONS).read_all()])
        self.counts = add_reports(self.counts, [report.counts], self._shared, _COUNTS_FORMAT, self._settings)

    def estimate_counts(self) -> Synopsis:
        """Return `counts` with the totals that all rows are expected to have."""
        factor = self.read_row_count / max(self.counts.row_count, 1)

        @np.errstate(over="ignore")
        def scale_tier(tier: Tier) -> Tier:
            return replace(tier, totals=replace(tier.totals, values=tier.totals.values * factor))

        sets = tuple(replace(each, tiers=tuple(map(scale_tier, each.tiers))) for each in self.counts.stratum_sets)
        return replace(self.counts, row_count=self.read_row_count, stratum_sets=sets)


def create_plan_file(pilot: Pilot, scope: PlanScope, previous: Plan | None, settings: FittingSettings) -> PlanFile:
    """The plan keeps the structure of `previous` if that still fits. It never sees the draw of a file's sample."""
    rows, counts, schema = pilot.rows.combine_chunks(), pilot.estimate_counts(), pilot.counts.schema
    table_row_count, is_streaming = max(scope.table_row_count, counts.row_count, 1), not scope.settled_window_count
    counting_plan = create_counting_plan(schema, rows, settings, is_streaming, previous)
    window_row_count = policy.choose_window_row_count(table_row_count, scope.reporter_count, settings)

    def create_shared_plan() -> SharedPlan:
        if not is_streaming:
            budget = _choose_settled_budget(schema, counts.row_count, scope, settings)
            return policy.create_shared_plan(counting_plan, rows, counts, budget, table_row_count, settings)
        sizes = table_row_count, window_row_count, scope.host_count, scope.reporter_count
        budget = policy.choose_streaming_budget(schema, *sizes, settings)
        budget = budget._replace(
            duration=budget.duration * table_row_count / max(counts.row_count, 1),
            min_known_row_count=budget.min_known_row_count * counts.row_count / table_row_count,
        )
        shared = policy.create_shared_plan(counting_plan, rows, counts, budget, 2 * table_row_count, settings)
        if len(rows):
            return shared._replace(planned_row_count=table_row_count)
        # Such a plan has measured no sampled row, and expires with its first window.
        sampled_row_bytes = create_initial_plan(schema, settings).sampled_row_bytes
        return shared._replace(sampled_row_bytes=sampled_row_bytes, planned_row_count=1)

    shared = create_shared_plan()
    max_row_count = compute_max_row_count(schema, shared, table_row_count, settings)
    if is_streaming and window_row_count > max_row_count:
        window_row_count = max_row_count
        shared = create_shared_plan()
        max_row_count = compute_max_row_count(schema, shared, table_row_count, settings)
    return PlanFile(encode_plan(shared), min(window_row_count, max_row_count), max_row_count)


def _choose_settled_budget(schema: TableSchema, row_count: int, scope: PlanScope, settings: FittingSettings) -> Budget:
    budget, window_count = policy.choose_settled_budget(schema, row_count, settings), scope.settled_window_count
    value_count = min(budget.value_count / window_count, MAX_GRID_VALUE_COUNT / 2)
    is_full = scope.host_count <= settings.max_full_host_count
    if not is_full:
        report_bytes = settings.report_share * schema.raw_row_bytes * row_count / window_count
        value_count = min(value_count, report_bytes / (scope.reporter_count * settings.report_value_bytes))
    return budget._replace(value_count=value_count, window_count=window_count, has_all_extremes=is_full)
