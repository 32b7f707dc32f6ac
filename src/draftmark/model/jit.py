"""Compilation settings and intrinsics shared by the model kernels."""

from typing import Any

from llvmlite import ir
from numba import njit, types
from numba.core import cgutils
from numba.extending import intrinsic, register_jitable

from draftmark.kernel_cache import create_kernel_decorator

# Without reference counting, passing and slicing arrays costs nothing, but no array can be allocated.
# The fast-math flags allow vectorized sums but keep infinities, which encode NULL.
_HOT_OPTIONS = {"error_model": "numpy", "fastmath": {"reassoc", "contract", "nsz"}, "_nrt": False}

compile_kernel: Any = create_kernel_decorator(error_model="numpy", no_cfunc_wrapper=True)
compile_hot_kernel: Any = create_kernel_decorator(no_cfunc_wrapper=True, **_HOT_OPTIONS)
# For functions that only kernels call: they get no Python wrapper and no copy per literal argument.
compile_helper: Any = register_jitable(forceinline=True, no_cfunc_wrapper=True, **_HOT_OPTIONS)
# A function cannot return a tuple that holds a record, so helpers that do are inlined before type inference.
inline_helper: Any = njit(inline="always")
compile_intrinsic: Any = intrinsic


def emit_llvm_call(builder: Any, name: str, return_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(return_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), arguments)


def emit_prefetch(builder: Any, pointer: Any) -> None:
    flags = (ir.IntType(32)(flag) for flag in (0, 3, 1))  # Read, keep in all levels, data.
    emit_llvm_call(builder, "llvm.prefetch.p0", ir.VoidType(), builder.bitcast(pointer, cgutils.voidptr_t), *flags)


@compile_intrinsic
def prefetch(typing_context: Any, array: Any, index: Any) -> Any:
    """Start loading the cache line of a contiguous array's flat `index`, which may be out of bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        emit_prefetch(builder, builder.gep(data, [arguments[1]]))

    return types.void(array, types.int64), generate_code
