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
    """Return `left @ right.T`. Tiles of 2 by 2 halve the loads; one at an odd edge repeats its row."""
    product = np.empty((len(left), len(right)), np.float32)
    for first in range(0, len(left), 2):
        for second in range(0, len(right), 2):
            next_first, next_second = min(first + 1, len(left) - 1), min(second + 1, len(right) - 1)
            a, b, c, d = left[first], left[next_first], right[second], right[next_second]
            ac = ad = bc = bd = np.float32(0)
            for inner in range(len(a)):
                ac, ad = ac + a[inner] * c[inner], ad + a[inner] * d[inner]
                bc, bd = bc + b[inner] * c[inner], bd + b[inner] * d[inner]
            product[first, second], product[first, next_second] = ac, ad
            product[next_first, second], product[next_first, next_second] = bc, bd
    return product
