"""Products of small float32 matrices. Within a kernel, the @ operator would need SciPy."""

import numpy as np

from draftmark.model.simd.lanes import compile_kernel


@compile_kernel
def multiply_sparse(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return `left @ right`, skipping the zeros of `left`."""
    product = np.zeros((len(left), right.shape[1]), np.float32)
    for row, inner in np.ndindex(left.shape):
        factor = left[row, inner]
        for column in range(right.shape[1] if factor else 0):
            product[row, column] += factor * right[inner, column]
    return product


@compile_kernel
def multiply_rows(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return `left @ right.T`."""
    product = np.empty((len(left), len(right)), np.float32)
    for first in range(len(left)):
        for second in range(len(right)):
            total = np.float32(0)
            for inner in range(left.shape[1]):
                total += left[first, inner] * right[second, inner]
            product[first, second] = total
    return product
