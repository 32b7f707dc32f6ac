"""The models of one table at one watermark: the entry point of query answering."""

from collections.abc import Sequence
from functools import lru_cache
from statistics import NormalDist
from typing import Any

import numpy as np

from draftmark.model.base_model import Model
from draftmark.model.container import unpack_arrays
from draftmark.model.leaf_model import LeafHeader, LeafModel
from draftmark.model.partials import ESTIMATE, LIMIT_HIGH, LIMIT_LOW, MISFIT_DOWN, MISFIT_UP, VARIANCE
from draftmark.model.point_model import PointHeader, PointModel
from draftmark.model.query.evaluation import Evaluation
from draftmark.model.query.intervals import Scales
from draftmark.model.query.measures import bound_measure, create_forecast
from draftmark.model.query.table_index import TableIndex
from draftmark.model.weights import ZERO_WEIGHT
from draftmark.schema import TableSchema
from draftmark.sql.aggregation import Aggregation, GroupEstimates

# Variances are themselves estimates, and the promise is a floor on coverage, not an average.
_NOISE_MARGIN = 1.1


def open_model(buffer: Any) -> Model:
    header, arrays = unpack_arrays(buffer, LeafHeader | PointHeader)
    if isinstance(header, LeafHeader):
        return LeafModel(header, arrays, len(buffer))
    return PointModel(header, arrays, len(buffer))


@lru_cache(64)
def _compute_scales(confidence: float, widening: float) -> Scales:
    """Misfit bounds are calibrated at 0.95. Misfit has heavier tails than noise, so they grow faster from there."""
    quantile = NormalDist().inv_cdf((1 + confidence) / 2)
    return Scales(quantile * _NOISE_MARGIN * widening, max(quantile / 1.96, 1.0) ** 1.5 * widening)


class ModelSet:
    """Immutable and thread-safe. `models` cover disjoint rows."""

    def __init__(self, schema: TableSchema, models: Sequence[Model]) -> None:
        self.schema = schema
        self.models = [model for model in models if model.row_count]
        outliers = [model.outliers for model in self.models if isinstance(model, LeafModel) and model.outliers]
        self._index = TableIndex(schema, [*self.models, *outliers])

    def estimate_groups(self, aggregation: Aggregation, confidence: float, widening: float = 1.0) -> GroupEstimates:
        """Return each measure's interval at `confidence`, with its error terms multiplied by `widening`."""
        scales = _compute_scales(confidence, widening)
        evaluation = Evaluation(self._index, aggregation, scales)
        forecast = create_forecast(aggregation.measures, evaluation)
        intervals = [
            bound_measure(self._index, evaluation, measure, integral, scales, forecast)
            for measure, integral in zip(aggregation.measures, evaluation.integrals, strict=True)
        ]
        return GroupEstimates(evaluation.keys, tuple(intervals), len(evaluation.slots), evaluation.may_be_empty)

    def explain_aggregation(self, aggregation: Aggregation, confidence: float) -> list[str]:
        """Describe the models that answer, and where the width of each measure's intervals comes from."""
        scales = _compute_scales(confidence, 1.0)
        evaluation = Evaluation(self._index, aggregation, scales)
        lines = [
            f"Model of {model.row_count:,} rows in {model.size_bytes:,} bytes: {model.describe_contents()}"
            for model in self.models
        ]
        lines.append(f"Groups: {len(evaluation.slots):,}")
        for measure, integral in zip(aggregation.measures, evaluation.integrals, strict=True):
            operand = integral.operand
            weights = [weight for weight in (operand.positive, operand.negative) if weight != ZERO_WEIGHT]
            partials = integral.partials[evaluation.slots][:, weights].sum(1)
            partials = partials[partials[:, ESTIMATE] > 0]
            if len(partials):
                noise, misfit, limits = (
                    np.median(half_widths / partials[:, ESTIMATE])
                    for half_widths in (
                        scales.noise * np.sqrt(partials[:, VARIANCE]),
                        scales.misfit * (partials[:, MISFIT_DOWN] + partials[:, MISFIT_UP]) / 2,
                        (partials[:, LIMIT_HIGH] - partials[:, LIMIT_LOW]) / 2,
                    )
                )
                lines.append(
                    f"{measure.function.upper()}({measure.column or '*'}), median half-width of the underlying total: "
                    f"noise {noise:.3%} plus misfit {misfit:.3%}, within hard limits of {limits:.3%}"
                )
        return lines
