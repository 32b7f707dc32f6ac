"""The lines of EXPLAIN that say where the width of a measure's intervals comes from."""

import numpy as np

from draftmark.model.cells.groups import COUNT_AGGREGATE, SUM_AGGREGATE
from draftmark.model.format.model import COUNT, SUM
from draftmark.model.query.evaluation import Evaluation, needs_points
from draftmark.sql.aggregation import Measure, Predicate


def explain_measure(evaluation: Evaluation, predicate: Predicate, measure: Measure) -> str:
    name = f"{measure.function.upper()}({measure.column or ('expression' if measure.expression else '*')})"
    if needs_points(predicate, measure):
        return f"{name}: the sampled points give its ratio to a count or sum of the models"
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
