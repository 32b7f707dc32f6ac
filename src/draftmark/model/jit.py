"""Compilation settings and intrinsics shared by the model kernels."""

from typing import Any

from llvmlite import ir
from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

from draftmark.kernel_cache import create_kernel_decorator

LANE_COUNT = 16

# Without reference counting, passing and slicing arrays costs nothing, but no array can be allocated.
# The fast-math flags allow vectorized sums but keep infinities, which encode NULL.
_HOT_OPTIONS = {"error_model": "numpy", "fastmath": {"reassoc", "contract", "nsz"}, "_nrt": False}

compile_kernel: Any = create_kernel_decorator(error_model="numpy", no_cfunc_wrapper=True)
compile_hot_kernel: Any = create_kernel_decorator(no_cfunc_wrapper=True, **_HOT_OPTIONS)
# For functions that only kernels call: they get no Python wrapper and no copy per literal argument.
compile_helper: Any = register_jitable(forceinline=True, no_cfunc_wrapper=True, **_HOT_OPTIONS)
# Without reference counting a function cannot return a slice, so helpers that do are inlined into their callers.
inline_helper: Any = njit(inline="always")


@intrinsic
def add_lanes(typing_context: Any, target: Any, target_index: Any, source: Any, source_index: Any) -> Any:
    """Add LANE_COUNT float32 values of `source` to `target` as one vector, without bounds checks."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointers = []
        for position in (0, 2):
            array = context.make_array(signature.args[position])(context, builder, arguments[position])
            element = builder.gep(array.data, [arguments[position + 1]])
            pointers.append(builder.bitcast(element, ir.VectorType(ir.FloatType(), LANE_COUNT).as_pointer()))
        total = builder.fadd(builder.load(pointers[0], align=4), builder.load(pointers[1], align=4))
        builder.store(total, pointers[0], align=4)

    return types.void(target, types.int64, source, types.int64), generate_code


@intrinsic
def prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    """Start loading the cache line of a contiguous array's flat `index`, which may be out of bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        pointer = builder.bitcast(builder.gep(data, [arguments[1]]), ir.IntType(8).as_pointer())
        flag_type = ir.IntType(32)
        function_type = ir.FunctionType(ir.VoidType(), [pointer.type, flag_type, flag_type, flag_type])
        function = cgutils.get_or_insert_function(builder.module, function_type, "llvm.prefetch.p0")
        builder.call(function, [pointer, flag_type(0), flag_type(3), flag_type(1)])  # Read, keep in all levels, data.

    return types.void(array, types.int64), generate_code
