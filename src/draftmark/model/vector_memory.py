"""Transfers between spans and vectors. None checks bounds."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.jit import compile_helper, compile_intrinsic
from draftmark.model.spans import SpanType, cast_span, unpack_span
from draftmark.model.vectors import INTEGER_BIAS, INTEGER_BIAS_BITS, LANE_COUNT, VECTOR_TYPE, WORDS_TYPE, emit_broadcast


def _emit_gather(context: Any, builder: Any, span_type: SpanType, span: Any, indices: Any) -> Any:
    """Load 64 bits per lane at span[indices[lane]], and from that lane if the span holds vectors."""
    integer_type, data = ir.IntType(64), unpack_span(builder, span)[0]
    biased = builder.fadd(indices, emit_broadcast(builder, ir.DoubleType()(INTEGER_BIAS)))
    bias = emit_broadcast(builder, integer_type(INTEGER_BIAS_BITS))
    integers = builder.sub(builder.bitcast(biased, WORDS_TYPE.llvm_type), bias)
    words = WORDS_TYPE.llvm_type(None)
    for lane in map(ir.IntType(32), range(LANE_COUNT)):
        pointer = builder.gep(data, [builder.extract_element(integers, lane)])
        pointer = builder.bitcast(pointer, integer_type.as_pointer())
        pointer = builder.gep(pointer, [lane]) if span_type.dtype == VECTOR_TYPE else pointer
        words = builder.insert_element(words, builder.load(pointer, align=1), lane)
    return words


@compile_intrinsic
def gather_words(typing_context: Any, span: Any, indices: Any) -> Any:
    """Return the 8 bytes that begin at span[index], for each of the integer `indices`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _emit_gather(context, builder, span, *arguments)

    return WORDS_TYPE(span, VECTOR_TYPE), generate_code


@compile_intrinsic
def gather_floats(typing_context: Any, span: Any, indices: Any) -> Any:
    """Return the float64 that begins at span[index], for each of the integer `indices`.

    In a span of vectors, each lane reads its own lane of the vector at its index.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(_emit_gather(context, builder, span, *arguments), VECTOR_TYPE.llvm_type)

    return VECTOR_TYPE(span, VECTOR_TYPE), generate_code


@compile_helper
def get_lanes(vectors: np.ndarray, index: int) -> np.ndarray:
    """Return the lanes of vectors[index] as a span of float64."""
    return cast_span(vectors, index, np.float64, LANE_COUNT)


@compile_intrinsic
def store_tuple(typing_context: Any, span: Any, values: Any) -> Any:
    """Write the members of `values` to the first items of `span`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = unpack_span(builder, arguments[0])[0]
        for index, value in enumerate(cgutils.unpack_tuple(builder, arguments[1])):
            value = context.cast(builder, value, values[index], span.dtype)
            builder.store(value, builder.gep(data, [ir.IntType(64)(index)]))

    return types.void(span, values), generate_code


@compile_intrinsic
def load_tuple(typing_context: Any, span: Any, tuple_class: Any) -> Any:
    """Return the first items of `span` as an instance of the NamedTuple `tuple_class`."""
    result_type = types.NamedUniTuple(span.dtype, len(tuple_class.instance_class._fields), tuple_class.instance_class)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = unpack_span(builder, arguments[0])[0]
        values = [builder.load(builder.gep(data, [ir.IntType(64)(index)])) for index in range(result_type.count)]
        return context.make_tuple(builder, result_type, values)

    return result_type(span, tuple_class), generate_code


@compile_intrinsic
def transpose_vectors(typing_context: Any, vectors: Any) -> Any:
    """Return LANE_COUNT vectors, of which vector i holds lane i of each of up to LANE_COUNT `vectors`."""
    result_type = types.UniTuple(VECTOR_TYPE, LANE_COUNT)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        rows, index_type = cgutils.unpack_tuple(builder, arguments[0]), ir.VectorType(ir.IntType(32), LANE_COUNT)
        rows += [VECTOR_TYPE.llvm_type(None)] * (LANE_COUNT - len(rows))
        for bit in (1 << power for power in range(LANE_COUNT.bit_length() - 1)):  # Swap this bit of row and lane.
            rows = [
                builder.shuffle_vector(
                    rows[row & ~bit],
                    rows[row | bit],
                    index_type([lane & ~bit | row & bit | LANE_COUNT * bool(lane & bit) for lane in range(LANE_COUNT)]),
                )
                for row in range(LANE_COUNT)
            ]
        return context.make_tuple(builder, result_type, rows)

    return result_type(vectors), generate_code


@compile_intrinsic(prefer_literal=True)
def add_floats(typing_context: Any, target: Any, source: Any, count: Any) -> Any:
    """Add the first `count` items of `source` to those of `target` with vector instructions. `count` is a constant."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer_type = ir.VectorType(ir.DoubleType(), count.literal_value).as_pointer()
        pointers = [builder.bitcast(unpack_span(builder, span)[0], pointer_type) for span in arguments[:2]]
        builder.store(builder.fadd(*(builder.load(pointer, align=8) for pointer in pointers)), pointers[0], align=8)

    return types.void(target, source, count), generate_code
