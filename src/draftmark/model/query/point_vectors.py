"""The numba extensions of the scan of points. None checks bounds."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.simd.lanes import compile_intrinsic

MASK_BITS = 64

_INT32 = ir.IntType(32)


def _broadcast_value(builder: Any, value: Any, lane_count: int) -> Any:
    vector_type = ir.VectorType(_INT32, lane_count)
    vector = builder.insert_element(vector_type(None), builder.trunc(value, _INT32), _INT32(0))
    return builder.shuffle_vector(vector, vector, vector_type(None))


def _locate_vector(context: Any, builder: Any, array_type: Any, array: Any, index: Any, lane_count: int) -> Any:
    data = context.make_array(array_type)(context, builder, array).data
    return builder.bitcast(builder.gep(data, [index]), ir.VectorType(_INT32, lane_count).as_pointer())


@compile_intrinsic
def view_array(typing_context: Any, address: Any, shape: Any, dtype: Any) -> Any:
    """Return the contiguous array at the integer `address`. Unlike numba.carray, it needs no reference counting."""
    array_type = types.Array(dtype.instance_type, len(shape), "C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array, sizes = context.make_array(array_type)(context, builder), cgutils.unpack_tuple(builder, arguments[1])
        strides = [context.get_constant(types.intp, array_type.dtype.bitwidth // 8)]
        for size in sizes[:0:-1]:
            strides.insert(0, builder.mul(strides[0], size))
        data = builder.inttoptr(arguments[0], array.data.type)
        context.populate_array(array, data=data, shape=sizes, strides=strides, itemsize=strides[-1], meminfo=None)
        return array._getvalue()

    return array_type(types.int64, types.UniTuple(types.int64, len(shape)), dtype), generate_code


@compile_intrinsic
def compare_words(typing_context: Any, words: Any, index: Any, first: Any, last: Any) -> Any:
    """Return a bit for each of MASK_BITS int32 `words` from `index` on: whether first <= word <= last."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = builder.load(_locate_vector(context, builder, words, arguments[0], arguments[1], MASK_BITS), align=4)
        firsts, lasts = (_broadcast_value(builder, value, MASK_BITS) for value in arguments[2:])
        flags = builder.icmp_unsigned("<=", builder.sub(vector, firsts), builder.sub(lasts, firsts))
        return builder.bitcast(flags, ir.IntType(MASK_BITS))

    return types.int64(words, types.int64, types.int64, types.int64), generate_code


@compile_intrinsic
def store_offsets(typing_context: Any, target: Any, index: Any, table: Any, table_index: Any, base: Any) -> Any:
    """Write `base` plus each of 8 items of `table` to `target`. Both have 32-bit items and flat indices."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        offsets = builder.load(_locate_vector(context, builder, table, arguments[2], arguments[3], 8), align=4)
        address = _locate_vector(context, builder, target, arguments[0], arguments[1], 8)
        builder.store(builder.add(offsets, _broadcast_value(builder, arguments[4], 8)), address, align=4)

    return types.void(target, types.int64, table, types.int64, types.int64), generate_code


@compile_intrinsic
def count_bits(typing_context: Any, mask: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.ctpop(arguments[0])

    return types.int64(types.int64), generate_code
