"""The second message of a host: every additive parameter of its rows."""

import functools
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
import pyarrow as pa

from draftmark.model.batches import Batch, get_max_batch_size, iterate_batches
from draftmark.model.columns import ColumnSummary, merge_summaries
from draftmark.model.delta import build_delta, merge_deltas
from draftmark.model.format.bins import FineBins
from draftmark.model.format.model import count_bytes
from draftmark.model.format.rollups import Rollups
from draftmark.model.training.blocks import (
    Block,
    BlockLayout,
    BlockSlice,
    BlockTotals,
    add_to_block,
    allocate_slice,
    list_slices,
)
from draftmark.model.training.budget import count_grid_values
from draftmark.model.training.outliers import remove_outliers
from draftmark.model.training.packed_rows import RowBuffer
from draftmark.model.training.plan import Plan
from draftmark.model.training.range_coder import DECODE, ENCODE, Coder, create_coder, finish_encoding, start_stream
from draftmark.model.training.rollups import RollupBuilder, merge_rollups
from draftmark.model.training.row_encoding import RowEncoder, iterate_weights, pad_weight_count
from draftmark.model.training.tier_sums import add_key_totals
from draftmark.schema import TableSchema

# A combined report rounds the sums a second time, with this share of the variance of the hosts' rounding.
COMBINED_ROUNDING_SHARE = 0.125

# Each pass over the pending rows visits every block, and keeps it in memory for the next pass. A larger model therefore
# gets larger passes, if the host has the memory.
_MIN_PASS_BYTES, _PASS_BYTES_PER_GRID_VALUE = 60_000_000, 5
_PASS_MEMORY_SHARE = 1 / 8  # Of the available memory, which the blocks and other tasks need too.


@dataclass
class Report:
    """All fields but `outliers` describe the rows that enter the mixture."""

    seed: int  # Of the dither.
    column_summaries: list[ColumnSummary]
    statistics: list[FineBins]  # [column], and last the time column.
    exact_totals: list[np.ndarray]  # [family][weight, key]
    coded_blocks: list[np.ndarray]  # [slice]
    outliers: bytes  # A delta with every row, or empty.
    # If set, `coded_blocks` has only this partition. Past the first, the other fields have only the counts by time.
    partition: int | None = None
    is_combined: bool = False  # It is the sum of several hosts' reports.
    rollups: Rollups | None = None

    @property
    def time_counts(self) -> np.ndarray:
        return self.statistics[-1].counts


class ReportTotals:
    """Running sums of all fields of reports except `coded_blocks`."""

    def __init__(self, schema: TableSchema, plan: Plan) -> None:
        self._schema, weight_count = schema, plan.structure.encoding.weight_count
        self._outliers: list[bytes] = []
        self.row_count = 0  # Without the outliers.
        self.column_summaries: list[ColumnSummary] = []
        self.statistics: list[FineBins] = []
        self._rollup_plan = plan.rollups
        self.rollups: Rollups | None = None
        self.exact_totals = [np.zeros((weight_count, family.exact_key_count)) for family in plan.families]

    def add_report(self, report: Report) -> None:
        row_count = int(report.time_counts.sum())
        parts = [(self.column_summaries, self.row_count), (report.column_summaries, row_count)]
        self.column_summaries = merge_summaries(self._schema, parts)
        self.row_count += row_count
        self.statistics = list(map(_merge_fine_bins, self.statistics, report.statistics)) or report.statistics
        self.exact_totals = list(map(np.add, self.exact_totals, report.exact_totals))
        self._outliers += [report.outliers] if report.outliers else []
        if self.rollups and report.rollups:
            self.rollups = merge_rollups(self.rollups, report.rollups, self._rollup_plan)
        self.rollups = self.rollups or report.rollups

    def create_report(self) -> Report:
        """Return the sums as a report without blocks."""
        fields = self.column_summaries, self.statistics, self.exact_totals
        return Report(0, *fields, [], self.merge_outliers(), rollups=self.rollups)

    def merge_outliers(self) -> bytes:
        return merge_deltas(self._schema, self._outliers) if self._outliers else b""


def _merge_fine_bins(first: FineBins, second: FineBins) -> FineBins:
    return FineBins(
        first.counts + second.counts,
        np.minimum(first.minima, second.minima),
        np.maximum(first.maxima, second.maxima),
        first.sums + second.sums,
        first.squares + second.squares,
    )


class RowSummer:
    """Sums a host's rows. Its memory is bounded by the size of the model, whatever their number."""

    def __init__(self, schema: TableSchema, plan: Plan, available_bytes: float = math.inf) -> None:
        self._schema, self._plan, encoding = schema, plan, plan.structure.encoding
        self._encoder, self._totals = RowEncoder(encoding), BlockTotals(plan)
        self._row_count = 0
        value_count = sum(count_grid_values(family.tiers).sum() for family in plan.families)
        extra_bytes = min(_PASS_BYTES_PER_GRID_VALUE * value_count, _PASS_MEMORY_SHARE * available_bytes)
        pass_bytes = _MIN_PASS_BYTES + max(int(extra_bytes), 0)
        self._buffer = RowBuffer(plan.structure, len(plan.families), pass_bytes, get_max_batch_size(schema))
        self.statistics = self._encoder.statistics
        self.column_summaries: list[ColumnSummary] = []
        self._family_starts = np.cumsum([0, *(family.exact_key_count for family in plan.families)])
        self._key_totals = np.zeros((self._family_starts[-1], pad_weight_count(encoding.weight_count)))

    def add_batch(self, batch: Batch) -> None:
        if self._buffer.is_full:
            for block_slice, block in self._sum_pending_rows():
                self._totals.add_slice(block_slice, block)
            self._buffer.row_count = 0
        parts = [(self.column_summaries, self._row_count), (batch.summarize_columns(max_text_count=0), batch.row_count)]
        self.column_summaries = merge_summaries(self._schema, parts)
        self._row_count += batch.row_count
        encoding, columns = self._plan.structure.encoding, pa.record_batch(batch.arrays)
        rows, first_row = self._encoder.find_bins(columns), self._buffer.row_count
        keys = np.array([family.find_keys(encoding, rows, family.host_key_count) for family in self._plan.families])
        self._buffer.append_rows(rows, keys)
        for start, weights in iterate_weights(encoding, columns):
            add_key_totals(keys, start, self._family_starts, weights, self._key_totals)
            self._buffer.write_records(first_row + start, weights)

    def get_exact_totals(self) -> list[np.ndarray]:
        totals = self._key_totals.T[: self._plan.structure.encoding.weight_count]
        return np.split(totals, self._family_starts[1:-1], axis=1)

    def finish_slices(self) -> Iterator[tuple[BlockSlice, Block]]:
        for block_slice, block in self._sum_pending_rows():
            if earlier := self._totals.blocks.get(block_slice.block_id):
                add_to_block(block, block_slice.select_sums(earlier))
            yield block_slice, block
        self._totals.blocks.clear()

    def _sum_pending_rows(self) -> Iterator[tuple[BlockSlice, Block]]:
        return BlockLayout(self._plan, self.statistics[-1].counts).sum_slices(self._buffer)


def report_rows(
    schema: TableSchema, plan: Plan, chunks: Iterable[pa.Table], seed: int, available_bytes: float = math.inf
) -> Report:
    """`chunks` must be rows that the plan's summaries described. Rounding errors cancel only if `seed` differs."""
    summer = RowSummer(schema, plan, available_bytes)
    rollup_builder, outliers = RollupBuilder(plan.rollups), list[pa.Table]()
    for batch in iterate_batches(schema, remove_outliers(chunks, plan.outlier_limits, outliers)):
        summer.add_batch(batch)
        rollup_builder.add_batch(batch)
    return Report(
        seed,
        summer.column_summaries,
        summer.statistics,
        summer.get_exact_totals(),
        list(encode_slices(plan, summer.statistics[-1].counts, summer.finish_slices(), seed)),
        build_delta(schema, outliers, 1.0, 0) if outliers else b"",
        rollups=rollup_builder.build_rollups(),
    )


def split_report(plan: Plan, report: Report) -> list[Report]:
    """Return a report for each partition."""
    coded_blocks: list[list[np.ndarray]] = [[] for _ in range(plan.partition_count)]
    for block_slice, content in zip(list_slices(plan), report.coded_blocks, strict=True):
        coded_blocks[block_slice.partition].append(content)
    stripped = Report(report.seed, [], _create_time_statistics(report.time_counts), [], [], b"")
    return [
        replace(stripped if partition else report, coded_blocks=contents, partition=partition)
        for partition, contents in enumerate(coded_blocks)
    ]


def _create_time_statistics(time_counts: np.ndarray) -> list[FineBins]:
    return [FineBins(time_counts, *np.empty((4, 0)))]


def combine_reports(schema: TableSchema, plan: Plan, reports: Sequence[Report], seed: int) -> Report:
    """Return the sum of the hosts' `reports` of one partition."""
    partition, time_counts = reports[0].partition, np.sum([report.time_counts for report in reports], 0)
    slices = _select_slices(plan, partition)
    blocks = dict(_decode_slices(plan, reports[0], slices))
    for report in reports[1:]:
        for block_slice, block in _decode_slices(plan, report, slices):
            add_to_block(blocks[block_slice], block)
    coded_blocks = list(encode_slices(_refine_rounding(plan), time_counts, blocks.items(), seed))
    if partition:
        return Report(
            seed, [], _create_time_statistics(time_counts), [], coded_blocks, b"", partition, is_combined=True
        )
    totals = ReportTotals(schema, plan)
    for report in reports:
        totals.add_report(report)
    return replace(totals.create_report(), seed=seed, coded_blocks=coded_blocks, partition=partition, is_combined=True)


def _refine_rounding(plan: Plan) -> Plan:
    return replace(plan, rounding_ratio=plan.rounding_ratio * COMBINED_ROUNDING_SHARE)


def _create_coders(mode: int, seed: int) -> Callable[[int], Coder]:
    """Return a function from a partition to its coder. Only the last coder is kept."""
    return functools.lru_cache(1)(lambda partition: create_coder(mode, seed + (partition << 64)))


def encode_slices(
    plan: Plan, time_counts: np.ndarray, blocks: Iterable[tuple[BlockSlice, Block]], seed: int
) -> Iterator[np.ndarray]:
    """Yield the bytes of each of `blocks`, and round its sums in place to what the merger will decode."""
    layout, get_coder = BlockLayout(plan, time_counts), _create_coders(ENCODE, seed)
    for block_slice, block in blocks:
        # No value's code is as long as two float64. Only the written pages of the buffer take memory.
        coder = start_stream(get_coder(block_slice.partition), np.empty(2 * count_bytes(block) + 4096, np.uint8))
        layout.exchange_slice(coder, block_slice, block)
        yield finish_encoding(coder)


def decode_slices(plan: Plan, report: Report) -> Iterator[tuple[BlockSlice, Block]]:
    return _decode_slices(plan, report, _select_slices(plan, report.partition))


def _select_slices(plan: Plan, partition: int | None) -> list[BlockSlice]:
    return [block_slice for block_slice in list_slices(plan) if partition in (None, block_slice.partition)]


def _decode_slices(plan: Plan, report: Report, slices: list[BlockSlice]) -> Iterator[tuple[BlockSlice, Block]]:
    plan = _refine_rounding(plan) if report.is_combined else plan
    layout, get_coder = BlockLayout(plan, report.time_counts), _create_coders(DECODE, report.seed)
    for block_slice, content in zip(slices, report.coded_blocks, strict=True):
        coder = start_stream(get_coder(block_slice.partition), content)
        layout.exchange_slice(coder, block_slice, block := allocate_slice(plan, block_slice))
        yield block_slice, block
