"""Solves the small linear systems of ridge regressions. numba's own solver would need SciPy."""

import numpy as np

from draftmark.model.jit import compile_helper


@compile_helper
def substitute_forward(factor: np.ndarray, vector: np.ndarray) -> None:
    """Replace `vector` with the solution for the lower triangle of `factor`."""
    for row in range(len(vector)):
        item = vector[row]
        for index in range(row):
            item -= factor[row, index] * vector[index]
        vector[row] = item / factor[row, row]


@compile_helper
def solve_in_place(matrix: np.ndarray, vector: np.ndarray) -> None:
    """Replace `vector` with the solution. The lower triangle of the positive definite `matrix` becomes its factor."""
    for row in range(len(vector)):
        for column in range(row + 1):
            item = matrix[row, column]
            for index in range(column):
                item -= matrix[row, index] * matrix[column, index]
            matrix[row, column] = np.sqrt(item) if row == column else item / matrix[column, column]
    substitute_forward(matrix, vector)
    for row in range(len(vector) - 1, -1, -1):
        for index in range(row + 1, len(vector)):
            vector[row] -= matrix[index, row] * vector[index]
        vector[row] /= matrix[row, row]
