"""Compiler settings and numba extensions."""

import math
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba.core import cgutils

from draftmark.kernel_cache import create_kernel_decorator

TINY = 1e-30
LANE_COUNT = 8
CACHE_LINE_BYTES = 64

_OPTIONS: dict[str, Any] = {"error_model": "numpy", "fastmath": {"reassoc", "contract", "nsz"}}
compile_kernel = create_kernel_decorator(no_cfunc_wrapper=True, **_OPTIONS)
WITHOUT_WRAPPERS: Any = {"no_cpython_wrapper": True, "no_cfunc_wrapper": True}  # Only kernels can call the function.
# These cannot allocate, and so count no references.
_INLINE_OPTIONS: Any = _OPTIONS | WITHOUT_WRAPPERS | {"_nrt": False}
compile_inline: Any = numba.njit(forceinline=True, **_INLINE_OPTIONS)
compile_callee: Any = numba.njit(**_INLINE_OPTIONS)  # For a large function with several calls.
compile_intrinsic: Any = numba.extending.intrinsic
Record = Any  # An item of a structured array. In kernels, its fields are attributes.


def allocate_aligned(shape: tuple[int, ...], dtype: Any = np.float64) -> np.ndarray:
    """Return zeros that start at a cache line, so that no vector of them spans two."""
    size_bytes = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(size_bytes + CACHE_LINE_BYTES, np.uint8)
    return np.ndarray(shape, dtype, memory, -memory.__array_interface__["data"][0] % CACHE_LINE_BYTES)


def broadcast_value(builder: Any, value: Any, lane_count: int) -> Any:
    """Return an LLVM vector with the scalar `value` in each lane."""
    vector = builder.insert_element(ir.VectorType(value.type, lane_count)(None), value, ir.IntType(32)(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(ir.IntType(32), lane_count)(None))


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


@compile_inline
def prefetch_range(array: np.ndarray, first: int, stop: int) -> None:
    """Start loading the items of `array` from the flat index `first` to below `stop`."""
    while first < stop:
        prefetch(array, first)
        first += _count_line_items(array)
    prefetch(array, stop - 1)


@compile_intrinsic
def decode_float16(typing_context: Any, bits: Any) -> Any:
    """Convert the uint16 `bits` of a float16 to float32. numba has no float16 arrays."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.fpext(builder.bitcast(arguments[0], ir.HalfType()), ir.FloatType())

    return numba.float32(numba.uint16), generate_code


@compile_intrinsic
def add_lanes(typing_context: Any, target: Any, target_index: Any, source: Any, source_index: Any, scale: Any) -> Any:
    """Add `scale` times LANE_COUNT float32 values to as many of `target`. Indices are flat."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        floats = ir.VectorType(ir.FloatType(), LANE_COUNT)
        sums = ir.VectorType(context.get_value_type(target.dtype), LANE_COUNT)

        def get_address(position: int, vector_type: Any) -> Any:
            data = context.make_array(signature.args[position])(context, builder, arguments[position]).data
            return builder.bitcast(builder.gep(data, [arguments[position + 1]]), vector_type.as_pointer())

        scales = broadcast_value(builder, arguments[4], LANE_COUNT)
        addend = builder.fpext(builder.fmul(builder.load(get_address(2, floats), align=4), scales), sums)
        address = get_address(0, sums)
        builder.store(builder.fadd(builder.load(address, align=4), addend), address, align=4)

    return numba.void(target, numba.int64, source, numba.int64, numba.float32), generate_code
