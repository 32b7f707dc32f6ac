"""Adds the hosts' reports, and writes the model file."""

import threading
from dataclasses import replace

import numpy as np

from draftmark.model.container import pack_arrays
from draftmark.model.point_model import PointModel, open_point_model
from draftmark.model.training.assembly import KeyTotals, assemble_mixture
from draftmark.model.training.blocks import BlockTotals
from draftmark.model.training.categories import encode_category
from draftmark.model.training.checkpoint import Checkpoint, ContentWriter, WindowState
from draftmark.model.training.plan import FamilyPlan, TrainingSample
from draftmark.model.training.projection import Projection
from draftmark.model.training.reports import COMBINED_ROUNDING_SHARE, Report, ReportTotals, decode_slices
from draftmark.model.window_model import WindowHeader
from draftmark.schema import TableSchema


class ReportMerger:
    """Thread-safe. Reports may arrive in any order."""

    def __init__(self, schema: TableSchema, state: WindowState, sample: TrainingSample) -> None:
        plan = state.plan
        self._schema, self._state, self._plan, self._sample = schema, state, plan, sample
        self._encoding = plan.structure.encoding
        self._totals = ReportTotals(schema, plan)
        self._rounding_ratio = plan.rounding_ratio  # The largest of any row.
        self._blocks = BlockTotals(plan)
        self._lock = threading.Lock()

    def add_report(self, report: Report) -> None:
        with self._lock:
            if not report.partition:
                self._totals.add_report(report)
            ratio = self._plan.rounding_ratio * (1 + COMBINED_ROUNDING_SHARE * report.is_combined)
            self._rounding_ratio = max(self._rounding_ratio, ratio)
        for block_slice, block in decode_slices(self._plan, report):
            self._blocks.add_slice(block_slice, block)

    def add_earlier_sums(self, projection: Projection) -> None:
        """Call this before any report is added."""
        self._totals.add_report(projection.project_totals())
        self._rounding_ratio = projection.rounding_ratio
        for block_id, block in projection.project_blocks():
            self._blocks.add_block(block_id, block)

    def save_checkpoint(self, write_content: ContentWriter) -> Checkpoint:
        state = replace(self._state, plan=replace(self._plan, rounding_ratio=self._rounding_ratio))
        return Checkpoint(state, self._totals.create_report(), self._blocks.blocks, write_content)

    def build_file(self) -> bytes:
        """Return the model file, and release the sums."""
        plan, totals = replace(self._plan, rounding_ratio=self._rounding_ratio), self._totals
        outlier_file = np.frombuffer(content, np.uint8) if (content := totals.merge_outliers()) else None
        outliers = None if outlier_file is None else open_point_model(outlier_file)
        key_totals = [
            KeyTotals(self._count_key_rows(family, outliers), exact_totals)
            for family, exact_totals in zip(plan.families, totals.exact_totals, strict=True)
        ]
        mixture = assemble_mixture(plan, self._sample, totals.statistics, key_totals, self._blocks.blocks)
        row_count = totals.row_count + (outliers.row_count if outliers else 0)
        header = WindowHeader(self._schema, totals.column_summaries, row_count, mixture, outlier_file, totals.rollups)
        return pack_arrays(header)

    def _count_key_rows(self, family: FamilyPlan, outliers: PointModel | None) -> np.ndarray:
        """Return the rows of each key within the mixture."""
        encoding, names, key_count = self._encoding, list(family.key_codes), len(family.row_counts)
        if not names:
            return np.array([self._totals.row_count])
        if len(names) == 1:
            return self._totals.statistics[encoding.column_indices[names[0]]].counts[family.key_codes[names[0]]]
        if outliers is None:
            return family.row_counts
        codes = {}
        for name in names:
            index = self._schema.group_columns.index(name)
            recoding = encode_category(outliers.keys.dictionaries[index], encoding.dictionaries[name])
            codes[name] = recoding[outliers.point_keys[index] - outliers.keys.family_starts[index + 1]]
        return family.row_counts - np.bincount(family.look_up_codes(encoding, codes, key_count), minlength=key_count)
