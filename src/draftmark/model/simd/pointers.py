"""Loads and stores through pointers. None checks bounds."""

from typing import Any

from llvmlite import ir
from numba import types

from draftmark.model.simd.lanes import compile_intrinsic


@compile_intrinsic
def add_tuple(typing_context: Any, target: Any, index: Any, addends: Any) -> Any:
    """Add a tuple of float64 to the contiguous `target` from its flat `index` on, as one vector."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        vector_type = ir.VectorType(ir.DoubleType(), len(addends))
        vector = vector_type(None)
        for lane in range(len(addends)):
            vector = builder.insert_element(vector, builder.extract_value(arguments[2], lane), ir.IntType(32)(lane))
        data = context.make_array(signature.args[0])(context, builder, arguments[0]).data
        address = builder.bitcast(builder.gep(data, [arguments[1]]), vector_type.as_pointer())
        builder.store(builder.fadd(builder.load(address, align=8), vector), address, align=8)

    return types.void(target, types.int64, types.UniTuple(types.float64, len(addends))), generate_code


@compile_intrinsic
def load_element(typing_context: Any, address: Any, index: Any, dtype: Any) -> Any:
    """Return element `index` of the array of the NumPy scalar type `dtype` at `address`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], context.get_data_type(signature.return_type).as_pointer())
        return builder.load(builder.gep(pointer, [arguments[1]]), align=1)

    return dtype.instance_type(types.int64, types.int64, dtype), generate_code
