"""The models of one table at one watermark: the entry point of query answering."""

from collections.abc import Sequence
from typing import Any

import numpy as np

from draftmark.model.base_model import Model
from draftmark.model.cells.constants import DEFAULT_CONSTANTS, ErrorConstants
from draftmark.model.cells.groups import COUNT_AGGREGATE, SUM_AGGREGATE
from draftmark.model.container import unpack_arrays
from draftmark.model.format.model import COUNT, SUM
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.query.evaluation import Evaluation, Settings
from draftmark.model.query.measures import bound_measure
from draftmark.model.query.table_index import TableIndex
from draftmark.model.window_model import WindowHeader, WindowModel
from draftmark.query_budget import ModelForecast
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, GroupEstimates, Interval, Measure


def open_model(buffer: Any) -> Model:
    header, arrays = unpack_arrays(buffer, WindowHeader | PointHeader)
    if isinstance(header, WindowHeader):
        return WindowModel(header, arrays, len(buffer))
    return PointModel(header, arrays, len(buffer))


def _bound_measures(evaluation: Evaluation, measures: Sequence[Measure]) -> tuple[Interval, ...]:
    """Take the measures by filter and column, and counts of rows last, so that each pass runs once."""
    filter_ranks = {each: rank for rank, each in enumerate(dict.fromkeys(measure.filter for measure in measures))}
    ordered = sorted(measures, key=lambda each: (filter_ranks[each.filter], each.column is None, each.column or ""))
    forecast = ModelForecast(len(measures), f"{len(measures)} aggregates of {len(evaluation.listed):,} groups")
    intervals = {}
    for measure in ordered:
        intervals[measure] = bound_measure(evaluation, measure)
        forecast.finish_step()
    return tuple(intervals[measure] for measure in measures)


def _explain_measure(evaluation: Evaluation, measure: Measure) -> str:
    name = f"{measure.function.upper()}({measure.column or '*'})"
    if measure.function == "count":
        sums, moment, aggregate = evaluation.count_values(measure.filter, measure.column), COUNT, COUNT_AGGREGATE
    elif evaluation.is_summed(measure):
        sums, moment, aggregate = evaluation.sum_column(measure.filter, measure.column), SUM, SUM_AGGREGATE
    else:
        return f"{name}: estimated from the sampled points and the fine bins"
    totals = np.abs(sums.get_moment("sums", moment))
    if not totals.any():
        return f"{name}: no group has a nonzero total"
    errors = (
        np.sqrt(sums.get_moment("variances", aggregate)),
        sums.get_moment("biases", aggregate),
        (sums.get_moment("highs", moment) - sums.get_moment("lows", moment)) / 2,
    )
    noise, misfit, limits = (np.median(each[totals > 0] / totals[totals > 0]) for each in errors)
    return (
        f"{name}, median standard deviation of the underlying total: noise {noise:.3%} and misfit {misfit:.3%}, "
        f"within hard limits of {limits:.3%}"
    )


class ModelSet:
    """Immutable and thread-safe. `models` cover disjoint rows."""

    def __init__(
        self, schema: TableSchema, models: Sequence[Model], constants: ErrorConstants = DEFAULT_CONSTANTS
    ) -> None:
        self.schema, self._constants = schema, constants
        self.models = [model for model in models if model.row_count]
        outliers = [model.outliers for model in self.models if isinstance(model, WindowModel) and model.outliers]
        self._index = TableIndex(schema, [*self.models, *outliers])

    def estimate_groups(self, aggregation: Aggregation, confidence: float, widening: float = 1.0) -> GroupEstimates:
        """Return each measure's interval at `confidence`, with its error terms multiplied by `widening`."""
        evaluation = Evaluation(self._index, aggregation, Settings(confidence, widening, self._constants))
        intervals = _bound_measures(evaluation, aggregation.measures)
        return GroupEstimates(evaluation.keys, intervals, len(evaluation.listed), evaluation.may_be_empty)

    def explain_aggregation(self, aggregation: Aggregation, confidence: float) -> list[str]:
        """Describe the models that answer, and where the width of each measure's intervals comes from."""
        evaluation = Evaluation(self._index, aggregation, Settings(confidence, 1.0, self._constants))
        lines = [
            f"Model of {model.row_count:,} rows in {model.size_bytes:,} bytes: {model.describe_contents()}"
            for model in self.models
        ]
        lines.append(f"Groups: {len(evaluation.listed):,}")
        return lines + [_explain_measure(evaluation, measure) for measure in aggregation.measures]
