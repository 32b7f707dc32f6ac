"""The models of one table at one watermark: the entry point of query answering."""

from collections.abc import Sequence
from functools import partial
from typing import Any

import numpy as np
from msgspec.structs import replace

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.base_model import Model
from draftmark.model.cells.constants import DEFAULT_CONSTANTS, ErrorConstants
from draftmark.model.container import unpack_arrays
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.query.evaluation import Evaluation, Settings, uses_expressions
from draftmark.model.query.explanation import explain_measure
from draftmark.model.query.expression_measures import estimate_with_expressions
from draftmark.model.query.frequent_values import estimate_frequent_values
from draftmark.model.query.measures import bound_measures
from draftmark.model.query.table_index import TableIndex, build_exact_error
from draftmark.model.rollups.cube_answers import estimate_with_cubes
from draftmark.model.rollups.distinct_counts import estimate_distinct_counts
from draftmark.model.window_model import WindowHeader, WindowModel
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Measure


def open_model(buffer: Any) -> Model:
    header, arrays = unpack_arrays(buffer, WindowHeader | PointHeader)
    if isinstance(header, WindowHeader):
        return WindowModel(header, len(buffer))
    return PointModel(header, arrays, len(buffer))


def _estimate_groups(settings: Settings, index: TableIndex, aggregation: Aggregation) -> GroupEstimates:
    if uses_expressions(aggregation):
        return estimate_with_expressions(index, aggregation, settings)
    evaluation = Evaluation(index, aggregation, settings)
    limits: dict[Measure, np.ndarray] = {}
    intervals = bound_measures(evaluation, aggregation.measures, limits if aggregation.needs_limits else None)
    return GroupEstimates(evaluation.keys, intervals, len(evaluation.listed), evaluation.may_be_empty, limits=limits)


class ModelSet:
    """Immutable and thread-safe. `models` cover disjoint rows."""

    def __init__(
        self, schema: TableSchema, models: Sequence[Model], constants: ErrorConstants = DEFAULT_CONSTANTS
    ) -> None:
        # A query that waits for a watermark can get models with columns that were added after it was planned.
        columns = max([schema.columns, *(model.schema.columns for model in models)], key=len)
        schema = replace(schema, columns=schema.columns + columns[len(schema.columns) :])
        self.schema, self._constants = schema, constants
        self.models = [model for model in models if model.row_count]
        outliers = [model.outliers for model in self.models if isinstance(model, WindowModel) and model.outliers]
        self._has_other_groups = any(model.schema.group_columns != schema.group_columns for model in self.models)
        self._index = TableIndex(schema, [*self.models, *outliers])

    def estimate_groups(self, aggregation: Aggregation, confidence: float, widening: float = 1.0) -> GroupEstimates:
        """Return each measure's interval at `confidence`, with its error terms multiplied by `widening`."""
        if self._has_other_groups:  # A group column without a dictionary would read as NULL.
            raise build_exact_error("a model was built for other group columns than the table has")
        settings = Settings(confidence, widening, self._constants)
        if aggregation.measures and aggregation.measures[0].function == "count_distinct":
            return estimate_distinct_counts(self._index, aggregation, settings)
        estimate = partial(_estimate_groups, settings)
        try:
            return estimate_with_cubes(self._index, aggregation, estimate)
        except DraftmarkError as error:
            if error.code in (ErrorCode.NEEDS_EXACT, ErrorCode.LIMIT_EXCEEDED) and (
                groups := estimate_frequent_values(self._index, aggregation, settings, partial(estimate, self._index))
            ):
                return groups
            raise

    def explain_aggregation(self, aggregation: Aggregation, confidence: float) -> list[str]:
        """Describe the models that answer, and where the width of each measure's intervals comes from."""
        settings = Settings(confidence, 1.0, self._constants)
        evaluation = Evaluation(self._index, aggregation, settings, ignores_expressions=True)
        lines = [
            f"Model of {model.row_count:,} rows in {model.size_bytes:,} bytes: {model.describe_contents()}"
            for model in self.models
        ]
        lines.append(f"Groups: {len(evaluation.listed):,}")
        return lines + [explain_measure(evaluation, aggregation.predicate, measure) for measure in aggregation.measures]
