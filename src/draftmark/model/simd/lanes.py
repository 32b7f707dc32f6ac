"""Aligned arrays and prefetching."""

import math
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils

from draftmark.model.jit import compile_helper

CACHE_LINE_BYTES = 64

compile_intrinsic: Any = numba.extending.intrinsic


def allocate_aligned(shape: tuple[int, ...], dtype: Any = np.float64) -> np.ndarray:
    """Return zeros that start at a cache line, so that no vector of them spans two."""
    size_bytes = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(size_bytes + CACHE_LINE_BYTES, np.uint8)
    return np.ndarray(shape, dtype, memory, -memory.__array_interface__["data"][0] % CACHE_LINE_BYTES)


@compile_intrinsic
def prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    """Start loading the cache line of a contiguous array's flat `index`, which may be out of bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        address = builder.bitcast(builder.gep(data, [arguments[1]]), cgutils.voidptr_t)
        flags = [ir.IntType(32)(flag) for flag in (0, 3, 1)]  # Read, keep in all levels, data.
        function_type = ir.FunctionType(ir.VoidType(), [value.type for value in (address, *flags)])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [address, *flags])

    return numba.void(array, numba.int64), generate_code


@compile_intrinsic
def _count_line_items(typing_context: Any, array: Any) -> Any:
    """Return a constant. To the compiler, `array.itemsize` is a variable."""
    item_count = ir.IntType(64)(8 * CACHE_LINE_BYTES // array.dtype.bitwidth)
    return numba.int64(array), lambda *_: item_count


@compile_helper
def prefetch_range(array: np.ndarray, first: int, stop: int) -> None:
    """Start loading the items of `array` from the flat index `first` to below `stop`."""
    while first < stop:
        prefetch(array, first)
        first += _count_line_items(array)
    prefetch(array, stop - 1)
