"""Adds the hosts' reports, and writes the model file."""

import threading

import numpy as np

from draftmark.model.columns import ColumnSummary, merge_summaries
from draftmark.model.container import pack_arrays
from draftmark.model.delta import merge_deltas
from draftmark.model.format.bins import FineBins
from draftmark.model.point_model import PointModel, open_point_model
from draftmark.model.training.assembly import KeyTotals, assemble_mixture
from draftmark.model.training.blocks import BlockTotals
from draftmark.model.training.categories import encode_category
from draftmark.model.training.plan import FamilyPlan, Plan, TrainingSample
from draftmark.model.training.reports import Report, decode_blocks
from draftmark.model.window_model import WindowHeader
from draftmark.schema import TableSchema


class ReportMerger:
    """Thread-safe. Reports may arrive in any order."""

    def __init__(self, schema: TableSchema, plan: Plan, sample: TrainingSample) -> None:
        self._schema, self._plan, self._sample = schema, plan, sample
        self._encoding = plan.structure.encoding
        self._row_count = 0  # Without the outliers.
        self._column_summaries: list[ColumnSummary] = []
        self._statistics: list[FineBins] = []
        self._exact_totals = [np.zeros((self._encoding.weight_count, item.exact_key_count)) for item in plan.families]
        self._outliers: list[bytes] = []
        self._totals = BlockTotals(plan)
        self._lock = threading.Lock()

    def add_report(self, report: Report) -> None:
        row_count = int(report.statistics[-1].counts.sum())
        with self._lock:
            parts = [(self._column_summaries, self._row_count), (report.column_summaries, row_count)]
            self._column_summaries = merge_summaries(self._schema, parts)
            self._row_count += row_count
            self._statistics = list(map(_merge_fine_bins, self._statistics, report.statistics)) or report.statistics
            self._exact_totals = list(map(np.add, self._exact_totals, report.exact_totals))
            self._outliers += [report.outliers] if report.outliers else []
        for block_id, block in decode_blocks(self._plan, report):
            self._totals.add_block(block_id, block)

    def build_file(self) -> bytes:
        """Return the model file, and release the sums."""
        outlier_file = np.frombuffer(merge_deltas(self._schema, self._outliers), np.uint8) if self._outliers else None
        outliers = None if outlier_file is None else open_point_model(outlier_file)
        key_totals = [
            KeyTotals(self._count_key_rows(family, outliers), totals)
            for family, totals in zip(self._plan.families, self._exact_totals, strict=True)
        ]
        mixture = assemble_mixture(self._plan, self._sample, self._statistics, key_totals, self._totals.blocks)
        row_count = self._row_count + (outliers.row_count if outliers else 0)
        header = WindowHeader(self._schema, self._column_summaries, row_count, mixture, outlier_file)
        return pack_arrays(header)

    def _count_key_rows(self, family: FamilyPlan, outliers: PointModel | None) -> np.ndarray:
        """Return the rows of each key within the mixture."""
        encoding, names, key_count = self._encoding, list(family.key_codes), len(family.row_counts)
        if not names:
            return np.array([self._row_count])
        if len(names) == 1:
            return self._statistics[encoding.column_indices[names[0]]].counts[family.key_codes[names[0]]]
        if outliers is None:
            return family.row_counts
        codes = {}
        for name in names:
            index = self._schema.group_columns.index(name)
            recoding = encode_category(outliers.keys.dictionaries[index], encoding.dictionaries[name])
            codes[name] = recoding[outliers.point_keys[index] - outliers.keys.family_starts[index + 1]]
        return family.row_counts - np.bincount(family.look_up_codes(encoding, codes, key_count), minlength=key_count)


def _merge_fine_bins(first: FineBins, second: FineBins) -> FineBins:
    return FineBins(
        first.counts + second.counts,
        np.minimum(first.minima, second.minima),
        np.maximum(first.maxima, second.maxima),
        first.sums + second.sums,
        first.squares + second.squares,
    )
