"""Compiler settings and numba extensions."""

from typing import Any

import numba
from llvmlite import ir

from draftmark.kernel_cache import create_kernel_decorator

TINY = 1e-30
LANE_COUNT = 8

_OPTIONS: dict[str, Any] = {"error_model": "numpy", "fastmath": {"reassoc", "contract", "nsz"}}
compile_kernel = create_kernel_decorator(**_OPTIONS)
# These cannot allocate, and so count no references.
compile_inline = numba.njit(forceinline=True, _nrt=False, no_cpython_wrapper=True, no_cfunc_wrapper=True, **_OPTIONS)


@numba.extending.intrinsic
def decode_float16(typing_context: Any, bits: Any) -> Any:
    """Convert the uint16 `bits` of a float16 to float32. numba has no float16 arrays."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.fpext(builder.bitcast(arguments[0], ir.HalfType()), ir.FloatType())

    return numba.float32(numba.uint16), generate_code


@numba.extending.intrinsic
def add_lanes(typing_context: Any, target: Any, target_index: Any, source: Any, source_index: Any, scale: Any) -> Any:
    """Add `scale` times LANE_COUNT float32 values to as many float64 values. Indices are into the flattened arrays."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        doubles, floats = ir.VectorType(ir.DoubleType(), LANE_COUNT), ir.VectorType(ir.FloatType(), LANE_COUNT)

        def get_address(position: int, vector_type: Any) -> Any:
            data = context.make_array(signature.args[position])(context, builder, arguments[position]).data
            return builder.bitcast(builder.gep(data, [arguments[position + 1]]), vector_type.as_pointer())

        scales = floats(None)
        for lane in range(LANE_COUNT):
            scales = builder.insert_element(scales, arguments[4], ir.IntType(32)(lane))
        addend = builder.fpext(builder.fmul(builder.load(get_address(2, floats), align=4), scales), doubles)
        address = get_address(0, doubles)
        builder.store(builder.fadd(builder.load(address, align=8), addend), address, align=8)

    return numba.void(target, numba.int64, source, numba.int64, numba.float32), generate_code
