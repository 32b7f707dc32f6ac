"""Loads and stores through pointers. None checks bounds."""

from typing import Any

from llvmlite import ir
from numba import types

from draftmark.model.simd.lanes import broadcast_value, compile_intrinsic


def _convert_to_vector(builder: Any, values: Any) -> Any:
    vector = ir.VectorType(ir.DoubleType(), len(values.type))(None)
    for lane in range(len(values.type)):
        vector = builder.insert_element(vector, builder.extract_value(values, lane), ir.IntType(32)(lane))
    return vector


def _add_vector(context: Any, builder: Any, array_type: Any, arguments: Any, vector: Any) -> None:
    """Add `vector` to the array `arguments[0]` at the flat index `arguments[1]`."""
    data = context.make_array(array_type)(context, builder, arguments[0]).data
    address = builder.bitcast(builder.gep(data, [arguments[1]]), vector.type.as_pointer())
    builder.store(builder.fadd(builder.load(address, align=8), vector), address, align=8)


@compile_intrinsic
def add_scaled_row(
    typing_context: Any, target: Any, index: Any, source: Any, row: Any, weight: Any, scales: Any
) -> Any:
    """As `add_tuple`, of `source[row] * weight * scales`. `source` is viewed as float32 [row, len(scales)]."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(source)(context, builder, arguments[2]).data
        rows = builder.bitcast(data, ir.VectorType(ir.FloatType(), len(scales)).as_pointer())
        values = builder.load(builder.gep(rows, [arguments[3]]), align=4)
        values = builder.fmul(values, broadcast_value(builder, arguments[4], len(scales)))
        factors = _convert_to_vector(builder, arguments[5])
        _add_vector(context, builder, target, arguments, builder.fmul(builder.fpext(values, factors.type), factors))

    return types.void(target, types.int64, source, types.int64, types.float32, scales), generate_code


@compile_intrinsic
def add_tuple(typing_context: Any, target: Any, index: Any, addends: Any) -> Any:
    """Add a tuple of float64 to the contiguous `target` from its flat `index` on, as one vector."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        _add_vector(context, builder, target, arguments, _convert_to_vector(builder, arguments[2]))

    return types.void(target, types.int64, types.UniTuple(types.float64, len(addends))), generate_code


@compile_intrinsic
def load_element(typing_context: Any, address: Any, index: Any, dtype: Any) -> Any:
    """Return element `index` of the array of the NumPy scalar type `dtype` at `address`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], context.get_data_type(signature.return_type).as_pointer())
        return builder.load(builder.gep(pointer, [arguments[1]]), align=1)

    return dtype.instance_type(types.int64, types.int64, dtype), generate_code
