"""Operations on 64-bit masks of rows."""

from typing import Any

from llvmlite import ir
from numba import types

from draftmark.model.simd.lanes import broadcast_value, compile_intrinsic

WORD_BITS = 64


def compare_lanes(builder: Any, values: Any, low: Any, high: Any) -> Any:
    """Return an LLVM integer with a bit for each of the WORD_BITS lanes of `values`: whether low <= lane <= high."""
    lows, highs = (
        broadcast_value(builder, builder.trunc(each, values.type.element), WORD_BITS) for each in (low, high)
    )
    matches = builder.icmp_unsigned("<=", builder.sub(values, lows), builder.sub(highs, lows))
    return builder.bitcast(matches, ir.IntType(WORD_BITS))


@compile_intrinsic
def count_bits(typing_context: Any, word: Any) -> Any:
    return types.int64(types.uint64), lambda context, builder, signature, arguments: builder.ctpop(arguments[0])


@compile_intrinsic
def count_trailing_zeros(typing_context: Any, word: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], ir.IntType(1)(0))

    return types.int64(types.uint64), generate_code


@compile_intrinsic
def match_range(typing_context: Any, array: Any, word: Any, low: Any, high: Any, dtype: Any) -> Any:
    """View `array` as [word, WORD_BITS] of the unsigned `dtype`. Return the mask of `low <= array[word] <= high`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        item_type = context.get_value_type(dtype.instance_type)
        data = context.make_array(array)(context, builder, arguments[0]).data
        vectors = builder.bitcast(data, ir.VectorType(item_type, WORD_BITS).as_pointer())
        values = builder.load(builder.gep(vectors, [arguments[1]]), align=1)
        return compare_lanes(builder, values, *arguments[2:4])

    return types.uint64(array, types.int64, types.int64, types.int64, dtype), generate_code
