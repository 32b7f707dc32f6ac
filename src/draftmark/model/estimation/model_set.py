"""The synopses of one table at one watermark: the entry point of query answering."""

import dataclasses
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from draftmark.catalog.schema import TableSchema
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.estimation.allocation import Effort
from draftmark.model.estimation.conditions import compile_conditions
from draftmark.model.estimation.distinct_counts import estimate_distinct_counts
from draftmark.model.estimation.evaluation import Evaluation
from draftmark.model.estimation.explanation import describe_measures, describe_synopses
from draftmark.model.estimation.grouping import Grouping
from draftmark.model.estimation.intervals import compute_quantile
from draftmark.model.estimation.operands import describe_columns
from draftmark.model.estimation.sampled_rows import decode_rows
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.estimation.surviving_rows import SurvivorSearch
from draftmark.model.estimation.surviving_top_groups import CopySubtractor, SurvivorEvaluation
from draftmark.model.estimation.table_view import MergedDictionary, SynopsisView, collect_all_columns
from draftmark.model.estimation.top_groups import estimate_frequent_values, estimate_top_groups
from draftmark.scan.aggregate import merge_partials, scan_rows
from draftmark.sql.aggregation import Aggregation, GroupEstimates
from draftmark.sql.expressions import build_needs_exact_error

DEFAULT_EFFORT = Effort()

_MAX_SCANNED_ROW_COUNT = 1 << 16  # Complete samples up to this size are scanned, which is exact for every aggregate.


class ModelSet:
    """Immutable and thread-safe. `models` cover disjoint rows."""

    def __init__(
        self,
        schema: TableSchema,
        models: Sequence[StoredSynopsis],
        dictionaries: Mapping[str, MergedDictionary] | None = None,
    ) -> None:
        # A query that waits for a watermark can get models with columns that were added after it was planned.
        columns = max([schema.columns, *(model.schema.columns for model in models)], key=len)
        self.schema = replace(schema, columns=schema.columns + columns[len(schema.columns) :])
        self.models = [model for model in models if model.row_count]
        self._view = SynopsisView(self.schema, self.models, dictionaries)
        self._is_complete = not any(model.level for model in self.models)
        self.diagnostics: dict[str, float] = {}

    def _check_generated_columns(self, aggregation: Aggregation) -> None:
        for name in self.schema.unmodeled_columns:
            if name in collect_all_columns(aggregation):
                raise build_needs_exact_error(f'the models of the generated column "{name}" are still being built')

    def _scan_samples(self, aggregation: Aggregation) -> GroupEstimates:
        names = collect_all_columns(aggregation)
        chunks = [
            decode_rows(self._view, index, model.get_stored_set(()).rows, names, np.arange(model.row_count))
            for index, model in enumerate(self.models)
        ]
        groups = merge_partials(self.schema, aggregation, [scan_rows(self.schema, aggregation, chunks)])
        may_be_empty = np.zeros(groups.group_count, np.bool_) if aggregation.group_keys else None
        return dataclasses.replace(groups, may_be_empty=may_be_empty)

    def estimate_groups(
        self, aggregation: Aggregation, confidence: float, widening: float = 1.0, effort: Effort = DEFAULT_EFFORT
    ) -> GroupEstimates:
        """Return each measure's interval at `confidence`, with the normal quantile multiplied by `widening`."""
        self._check_generated_columns(aggregation)
        if self._is_complete and self._view.row_count <= _MAX_SCANNED_ROW_COUNT:
            return self._scan_samples(aggregation)
        view, top = self._view, aggregation.top_groups
        effort = Effort(*map(float, effort))  # An int would compile the kernel of a pass again.
        view.check_columns(aggregation)
        quantile = widening * compute_quantile(1 - (1 - confidence) * aggregation.miss_rate_share)
        if [measure.function for measure in aggregation.measures] == ["count_distinct"]:
            if self._is_complete:
                return self._scan_samples(aggregation)
            return estimate_distinct_counts(view, aggregation, quantile, effort)
        evaluation = Evaluation(view, aggregation, quantile, effort)
        try:
            conditions = compile_conditions(view, aggregation.predicate)
            grouping = Grouping(view, aggregation.group_keys, conditions, may_fill_gaps=True)
        except DraftmarkError as error:
            is_refusal = error.code in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED)
            if is_refusal and self._is_complete:
                return self._scan_samples(aggregation)
            if is_refusal and top and aggregation.group_keys and (groups := estimate_frequent_values(evaluation, top)):
                return groups
            raise
        if self._is_complete and grouping.cell_count > view.row_count:
            return self._scan_samples(aggregation)
        groups = estimate_top_groups(evaluation, grouping, top) if top else evaluation.estimate_groups(grouping)
        self.diagnostics = {"read_rows": evaluation.read_row_count}
        return groups

    def is_nonnegative(self, name: str) -> bool:
        """Return True only if no row has a negative value in the numeric column `name`."""
        if not all(name in model.synopsis.summaries for model in self.models):
            return False
        return not self.models or all(each.minimum >= 0 for each in self._view.get_shared(describe_columns, name))

    def estimate_top_survivors(
        self,
        aggregation: Aggregation,
        request: Aggregation,
        confidence: float,
        widening: float,
        effort: Effort,
        subtract_copies: CopySubtractor,
    ) -> GroupEstimates:
        """See `SurvivorEvaluation`. No copy may have a negative value of the measure that ranks the groups."""
        self._check_generated_columns(request)
        view, top = self._view, aggregation.top_groups
        assert top is not None
        view.check_columns(request)
        quantile = widening * compute_quantile(1 - (1 - confidence) * request.miss_rate_share)
        effort = Effort(*map(float, effort))
        evaluation = SurvivorEvaluation(view, aggregation, request, quantile, effort, subtract_copies)
        grouping = Grouping(view, request.group_keys, compile_conditions(view, request.predicate), may_fill_gaps=True)
        return estimate_top_groups(evaluation, grouping, top)

    def open_survivor_search(
        self, replaced: "ModelSet", aggregation: Aggregation, groups: GroupEstimates
    ) -> SurvivorSearch:
        return SurvivorSearch(self._view, replaced.models, aggregation, groups)

    def explain_aggregation(self, aggregation: Aggregation, confidence: float) -> list[str]:
        """Describe the models that answer, and the width of each measure's intervals and of its hard limits."""
        groups = self.estimate_groups(replace(aggregation, needs_limits=True), confidence)
        lines = describe_synopses(self._view, aggregation)
        return [*lines, f"Groups: {groups.group_count:,}", *describe_measures(aggregation.measures, groups)]
