"""Chooses each cell's prediction: that of independent filters, corrected by a ridge regression on its pilot."""

from typing import Any

import numpy as np

from draftmark.model.estimation.cell_models import has_one_sign
from draftmark.model.estimation.cell_state import FIRST_FILTER_FEATURE, ROWS, SUM, UNSUMMED, VALUES, Predictor
from draftmark.model.estimation.cholesky import solve_in_place
from draftmark.model.estimation.intervals import compute_substitutes
from draftmark.model.estimation.pilot import PILOT_MATCHES, PILOT_ROW_COUNT, PILOT_SUM, PILOT_VALUES, PILOT_WEIGHT
from draftmark.model.jit import compile_helper, compile_hot_kernel
from draftmark.model.vectors import PREFETCH_ITEM_COUNT, prefetch_item

_PRIOR_ROW_COUNT = 3.0  # The weight of the prior, in rows of the pilot.
_SUM_WEIGHT = 2.0  # The weight of the variance of SUM in the prior, relative to that of COUNT.
_MIN_PASS_RATE = 1e-6


@compile_helper
def _weigh_pass_rate(totals: np.ndarray, feature: int, sum_weight: float) -> float:
    passing, total = totals[feature, ROWS], totals[1, ROWS]
    rate = (passing + sum_weight * totals[feature, SUM]) / (total + sum_weight * totals[1, SUM])
    return min(rate, 1.0) if rate > _MIN_PASS_RATE else _MIN_PASS_RATE


@compile_helper
def _linearize_product(cell: Any, totals: np.ndarray, sum_weight: float, coefficients: np.ndarray) -> None:
    """Fill the `coefficients` of independent filters, where a row weighs 1 + `sum_weight` * its value.

    The residual of SUM is proportional to the value, so a prediction must be most accurate in rows with large values.
    """
    rate = cell.model[ROWS] / cell.range_rows if cell.range_rows else 0.0
    for feature in range(FIRST_FILTER_FEATURE, cell.feature_count, 2):
        if 0 < totals[feature, ROWS] < totals[1, ROWS]:
            coefficients[feature] = _weigh_pass_rate(totals, feature, sum_weight)
            rate *= coefficients[feature] / _weigh_pass_rate(totals, feature, 0.0)
    coefficients[0] = rate = min(rate, 1.0)
    for feature in range(FIRST_FILTER_FEATURE, cell.feature_count, 2):
        pass_rate = coefficients[feature]
        if pass_rate > 0:
            coefficients[feature] = min(rate / pass_rate, 1.0)
            coefficients[1] -= coefficients[feature] * pass_rate


@compile_hot_kernel
def fill_priors(
    cells: np.ndarray,
    feature_totals: np.ndarray,
    mean: float,
    magnitude: float,
    predictor: Predictor,
    inverse_scales: np.ndarray,
) -> None:
    """Linearize the product of the filters' pass rates. `inverse_scales` get each cell's inverse typical magnitude.

    `mean` and `magnitude` are the value's in the whole table.
    """
    is_one_signed = has_one_sign(mean, magnitude)
    for index in range(len(cells)):
        prefetch_item(cells, index + PREFETCH_ITEM_COUNT)
        cell, totals = cells[index], feature_totals[index]
        value_count, total = cell.model[VALUES] + cell.resolved[VALUES], cell.model[SUM] + cell.resolved[SUM]
        predictor.substitutes[index, 0], predictor.substitutes[index, 1] = compute_substitutes(cell, mean)
        scale = abs(total + mean) / (value_count + 1) if is_one_signed else magnitude
        inverse_scales[index] = inverse_scale = 1 / max(scale, 1e-3 * magnitude, 1e-300)
        sum_weight = 0.0
        if is_one_signed and cell.feature_count > 1 and totals[1, VALUES] > 0:
            sum_weight = _SUM_WEIGHT * (totals[1, SUM] / totals[1, VALUES] * inverse_scale) * inverse_scale
        _linearize_product(cell, totals, sum_weight if abs(sum_weight) < np.inf else 0.0, predictor.coefficients[index])


@compile_hot_kernel
def fit_predictor(cells: np.ndarray, products: np.ndarray, piloted_cells: np.ndarray, predictor: Predictor) -> None:
    """It overwrites `products`."""
    for index, cell in enumerate(piloted_cells):
        matrix, coefficients, size = products[index], predictor.coefficients[cell], cells[cell].feature_count
        sums, steps = matrix[-1], matrix[:size, len(matrix) - 1]
        if not 0 < sums[PILOT_WEIGHT] < np.inf:
            continue
        for row in range(size):
            for column in range(size):
                steps[row] -= matrix[max(row, column), min(row, column)] * coefficients[column]
            matrix[row, row] += _PRIOR_ROW_COUNT * sums[PILOT_WEIGHT] / sums[PILOT_ROW_COUNT]
        solve_in_place(matrix, steps)
        for row in range(size):
            coefficients[row] += steps[row]
        if 2 * cells[cell].model[UNSUMMED] > cells[cell].model[ROWS] + cells[cell].resolved[ROWS]:
            for item, total in enumerate((sums[PILOT_VALUES], sums[PILOT_SUM])):
                predictor.substitutes[cell, item] = (total + predictor.substitutes[cell, item]) / (
                    sums[PILOT_MATCHES] + 1
                )
