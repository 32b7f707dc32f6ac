"""The numba extensions of the scan of points. None checks bounds."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.jit import compile_helper
from draftmark.model.simd.bits import WORD_BITS, compare_lanes, count_bits
from draftmark.model.simd.lanes import broadcast_value, compile_intrinsic
from draftmark.model.simd.vector_memory import interleave_vectors

VECTOR_SIZE = 8

_INT32 = ir.IntType(32)
BIT_OFFSETS = np.array([sorted(range(8), key=lambda bit: ~byte >> bit & 1) for byte in range(256)], np.uint32)


def _locate_vector(
    context: Any, builder: Any, array_type: Any, array: Any, index: Any, lane_count: int = VECTOR_SIZE
) -> Any:
    """Return the address of the items of `array` from `index` on, as a vector of integers."""
    data = context.make_array(array_type)(context, builder, array).data
    vector_type = ir.VectorType(ir.IntType(array_type.dtype.bitwidth), lane_count)
    return builder.bitcast(builder.gep(data, [index]), vector_type.as_pointer())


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
    """Return a bit for each of WORD_BITS int32 `words` from `index` on: whether first <= word <= last."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = builder.load(_locate_vector(context, builder, words, arguments[0], arguments[1], WORD_BITS), align=4)
        return compare_lanes(builder, vector, *arguments[2:])

    return types.int64(words, types.int64, types.int64, types.int64), generate_code


@compile_intrinsic
def _store_offsets(typing_context: Any, target: Any, index: Any, table: Any, table_index: Any, base: Any) -> Any:
    """Write `base` plus each of VECTOR_SIZE items of `table` to `target`. Both have 32-bit items and flat indices."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        offsets = builder.load(_locate_vector(context, builder, table, arguments[2], arguments[3]), align=4)
        address = _locate_vector(context, builder, target, arguments[0], arguments[1])
        builder.store(
            builder.add(offsets, broadcast_value(builder, builder.trunc(arguments[4], _INT32), VECTOR_SIZE)),
            address,
            align=4,
        )

    return types.void(target, types.int64, table, types.int64, types.int64), generate_code


@compile_helper
def append_bit_indices(mask: int, first: int, target: np.ndarray, count: int) -> int:
    """Write `first` plus the index of each set bit of `mask` to `target`, from `count` on. Return the new count.

    Up to VECTOR_SIZE further items are overwritten.
    """
    if mask:
        for shift in range(0, WORD_BITS, 8):
            _store_offsets(target, count, BIT_OFFSETS, 8 * (mask >> shift & 255), first + shift)
            count += count_bits(mask >> shift & 255)
    return count


@compile_intrinsic
def _gather_vector(typing_context: Any, source: Any, indices: Any, position: Any, count: Any, target: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address_type = ir.VectorType(ir.IntType(64), VECTOR_SIZE)
        item_type = ir.VectorType(ir.IntType(source.dtype.bitwidth), VECTOR_SIZE)
        offsets = builder.load(_locate_vector(context, builder, indices, arguments[1], arguments[2]), align=4)
        offsets = builder.mul(builder.zext(offsets, address_type), address_type(source.dtype.bitwidth // 8))
        base = builder.ptrtoint(context.make_array(source)(context, builder, arguments[0]).data, address_type.element)
        addresses = builder.add(offsets, broadcast_value(builder, base, VECTOR_SIZE))
        lanes = ir.VectorType(_INT32, VECTOR_SIZE)(list(range(VECTOR_SIZE)))
        mask = builder.icmp_signed(
            "<", lanes, broadcast_value(builder, builder.trunc(arguments[3], _INT32), VECTOR_SIZE)
        )
        pointers = builder.inttoptr(addresses, ir.VectorType(cgutils.voidptr_t, VECTOR_SIZE))
        operands = [pointers, _INT32(4), mask, item_type(None)]
        function_type = ir.FunctionType(item_type, [operand.type for operand in operands])
        name = f"llvm.masked.gather.v{VECTOR_SIZE}{item_type.element}.v{VECTOR_SIZE}p0"
        items = builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), operands)
        builder.store(items, _locate_vector(context, builder, target, arguments[4], arguments[2]), align=4)

    return types.void(source, indices, types.int64, types.int64, target), generate_code


@compile_helper
def gather_items(source: np.ndarray, indices: np.ndarray, count: int, target: np.ndarray) -> None:
    """Set target[:count] to source[indices[:count]], and the rest of its last vector to 0. Item sizes are equal."""
    for position in range(0, count, VECTOR_SIZE):
        _gather_vector(source, indices, position, count - position, target)


@compile_intrinsic
def scatter_fields(typing_context: Any, sums: Any, offsets: Any, weights: Any, multiplicities: Any, index: Any) -> Any:
    """For VECTOR_SIZE points from `index` on, add (w m, w w v, w v, w) at their flat offsets, where v = m (m - 1).

    `weights` is a tuple of one or two arrays. The fields of the second follow those of the first.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        doubles = ir.VectorType(ir.DoubleType(), VECTOR_SIZE)
        fields: list[Any] = []

        def load_doubles(array: Any) -> Any:
            address = _locate_vector(context, builder, multiplicities, array, arguments[4])
            return builder.bitcast(builder.load(address, align=8), doubles)

        multiplicity = load_doubles(arguments[3])
        for weight in map(load_doubles, cgutils.unpack_tuple(builder, arguments[2])):
            sampled = builder.fmul(weight, multiplicity)
            products = builder.fmul(sampled, builder.fsub(multiplicity, doubles(1.0)))
            fields += sampled, builder.fmul(products, weight), products, weight
        target, positions = (context.make_array(signature.args[i])(context, builder, arguments[i]).data for i in (0, 1))
        vectors, size = interleave_vectors(builder, fields, len(fields).bit_length() - 1), len(fields)
        for lane in range(VECTOR_SIZE):
            vector, first = vectors[lane * size // VECTOR_SIZE], lane * size % VECTOR_SIZE
            addends = builder.shuffle_vector(vector, vector, ir.VectorType(_INT32, size)([*range(first, first + size)]))
            position = builder.gep(positions, [builder.add(arguments[4], arguments[4].type(lane))])
            address = builder.bitcast(builder.gep(target, [builder.load(position)]), addends.type.as_pointer())
            builder.store(builder.fadd(builder.load(address, align=8), addends), address, align=8)

    return types.void(sums, offsets, weights, multiplicities, types.int64), generate_code
