"""Vector and pointer operations of the fitting kernels. None checks bounds."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import extending, types

VECTOR_SIZE = 16

_intrinsic: Any = extending.intrinsic  # Its declared type includes the typing context, which callers omit.


def allocate_vectors(vector_count: int) -> np.ndarray:
    """Return zeroed float32 vectors, flat and aligned so that none spans two cache lines."""
    buffer = np.zeros((vector_count + 1) * VECTOR_SIZE, np.float32)
    return buffer[-buffer.ctypes.data % 64 // 4 :][: vector_count * VECTOR_SIZE]


def _get_vector_pointer(context: Any, builder: Any, signature: Any, arguments: Any, position: int) -> Any:
    """Return a pointer to the vector at the (array, flat index) pair that begins at arguments[position]."""
    array_type = signature.args[position]
    data = context.make_array(array_type)(context, builder, arguments[position]).data
    vector_type = ir.VectorType(context.get_data_type(array_type.dtype), VECTOR_SIZE)
    return builder.bitcast(builder.gep(data, [arguments[position + 1]]), vector_type.as_pointer())


def _broadcast_value(builder: Any, value: Any) -> Any:
    vector = ir.Constant(ir.VectorType(value.type, VECTOR_SIZE), ir.Undefined)
    vector = builder.insert_element(vector, value, ir.IntType(32)(0))
    return builder.shuffle_vector(vector, vector, ir.Constant(ir.VectorType(ir.IntType(32), VECTOR_SIZE), None))


@_intrinsic
def add_vector(typing_context: Any, target: Any, target_index: Any, source: Any, source_index: Any, factor: Any) -> Any:
    """Add `factor` times VECTOR_SIZE float32 values of `source` to `target`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        total, addend = (_get_vector_pointer(context, builder, signature, arguments, position) for position in (0, 2))
        product = builder.fmul(builder.load(addend, align=4), _broadcast_value(builder, arguments[4]))
        builder.store(builder.fadd(builder.load(total, align=4), product), total, align=4)

    return types.void(target, types.int64, source, types.int64, types.float32), generate_code


@_intrinsic
def count_vector_not_above(typing_context: Any, edges: Any, index: Any, value: Any) -> Any:
    """Return how many of the VECTOR_SIZE float64 `edges` from `index` are at most `value`. NaN never is."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = builder.load(_get_vector_pointer(context, builder, signature, arguments, 0), align=8)
        mask = builder.fcmp_ordered("<=", vector, _broadcast_value(builder, arguments[2]))
        return builder.ctpop(builder.zext(builder.bitcast(mask, ir.IntType(VECTOR_SIZE)), ir.IntType(64)))

    return types.int64(edges, types.int64, types.float64), generate_code


@_intrinsic
def load_element(typing_context: Any, address: Any, index: Any, dtype: Any) -> Any:
    """Return element `index` of the array of the NumPy scalar type `dtype` at `address`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], context.get_data_type(signature.return_type).as_pointer())
        return builder.load(builder.gep(pointer, [arguments[1]]), align=1)

    return dtype.instance_type(types.int64, types.int64, dtype), generate_code
