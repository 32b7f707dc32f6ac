"""SIMD operations that numba does not generate from loops. LLVM lowers them for any CPU."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from draftmark.process.kernel_cache import create_kernel_decorator

LANE_COUNT = 64  # Of a run of 4,033 to 4,096 values.
VECTOR_LENGTH = 8
WORD_BIT_COUNT = 64
_LINE_BYTES = 64
_PREFETCH_LINE_COUNT = 32
_INT64 = ir.IntType(64)

compile_intrinsic: Any = intrinsic
# Such a kernel cannot allocate, and so spends no atomic instruction on counting references to arrays.
compile_leaf_kernel = create_kernel_decorator(_nrt=False, error_model="numpy")


def _get_address(
    context: Any, builder: Any, array_type: Any, array: Any, start: Any, length: int, used_length: Any = None
) -> Any:
    """Return array[start : start + length] as a pointer to a vector. NUMBA_BOUNDSCHECK applies to its used items."""
    view = context.make_array(array_type)(context, builder, array)
    if context.enable_boundscheck:
        stop = builder.add(start, _INT64(length) if used_length is None else used_length)
        cgutils.do_boundscheck(context, builder, builder.sub(stop, _INT64(1)), view.nitems)
    vector_type = ir.VectorType(context.get_data_type(array_type.dtype), length)
    return builder.bitcast(builder.gep(view.data, [start]), vector_type.as_pointer())


def _broadcast_scalar(builder: Any, scalar: Any, length: int) -> Any:
    vector_type, index_type = ir.VectorType(scalar.type, length), ir.IntType(32)
    vector = builder.insert_element(vector_type(None), scalar, index_type(0))
    return builder.shuffle_vector(vector, vector_type(None), ir.VectorType(index_type, length)(None))


def _call_llvm(builder: Any, name: str, result_type: Any, *arguments: Any) -> Any:
    function_type = ir.FunctionType(result_type, [argument.type for argument in arguments])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}"), arguments)


def _extract_values(builder: Any, lows: Any, highs: Any, scalars: Any, item_type: Any) -> Any:
    """Return ((highs << 64 | lows) >> shift & mask) + base, for the `scalars` shift, mask and base."""
    shifts, masks, bases = (_broadcast_scalar(builder, scalar, VECTOR_LENGTH) for scalar in scalars)
    bits = builder.and_(_call_llvm(builder, "fshr.v8i64", lows.type, highs, lows, shifts), masks)
    return builder.trunc(builder.add(bits, bases), ir.VectorType(item_type, VECTOR_LENGTH))


def _prefetch_line(builder: Any, address: Any) -> None:
    """`address` may be invalid."""
    pointer, integer = builder.bitcast(address, cgutils.voidptr_t), ir.IntType(32)
    # A read of data, into every cache level.
    _call_llvm(builder, "prefetch.p0", ir.VoidType(), pointer, integer(0), integer(3), integer(1))


@compile_intrinsic
def unpack_lanes(
    typing_context: Any, words: Any, low: Any, high: Any, shift: Any, mask: Any, base: Any, values: Any, start: Any
) -> Any:
    """For i < LANE_COUNT, values[start + i] = ((words[high + i] << 64 | words[low + i]) >> shift & mask) + base."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        def get_address(array_index: int, start_index: int, offset: int) -> Any:
            array_type, first = signature.args[array_index], builder.add(arguments[start_index], _INT64(offset))
            return _get_address(context, builder, array_type, arguments[array_index], first, VECTOR_LENGTH)

        for offset in range(0, LANE_COUNT, VECTOR_LENGTH):
            lows, highs = (builder.load(get_address(0, index, offset), align=8) for index in (1, 2))
            _prefetch_line(builder, builder.gep(get_address(0, 2, offset), [_INT64(_PREFETCH_LINE_COUNT)]))
            items = _extract_values(builder, lows, highs, arguments[3:6], context.get_data_type(values.dtype))
            builder.store(items, get_address(6, 7, offset), align=1)

    integer = types.int64
    return types.void(words, integer, integer, integer, types.uint64, integer, values, integer), generate_code


@compile_intrinsic
def unpack_first_lanes(
    typing_context: Any,
    words: Any,
    low: Any,
    high: Any,
    shift: Any,
    mask: Any,
    base: Any,
    values: Any,
    start: Any,
    count: Any,
) -> Any:
    """Like `unpack_lanes`, for i < count <= VECTOR_LENGTH."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        vector_type = ir.VectorType(_INT64, VECTOR_LENGTH)
        counts = _broadcast_scalar(builder, arguments[8], VECTOR_LENGTH)
        is_used = builder.icmp_signed("<", vector_type(list(range(VECTOR_LENGTH))), counts)

        def get_address(array_index: int, start_index: int) -> Any:
            array_type, array = signature.args[array_index], arguments[array_index]
            return _get_address(
                context, builder, array_type, array, arguments[start_index], VECTOR_LENGTH, arguments[8]
            )

        alignment = ir.IntType(32)(1)
        lows, highs = (
            _call_llvm(
                builder,
                "masked.load.v8i64.p0",
                vector_type,
                get_address(0, index),
                alignment,
                is_used,
                vector_type(None),
            )
            for index in (1, 2)
        )
        items = _extract_values(builder, lows, highs, arguments[3:6], context.get_data_type(values.dtype))
        name = f"masked.store.v8i{values.dtype.bitwidth}.p0"
        _call_llvm(builder, name, ir.VoidType(), items, get_address(6, 7), alignment, is_used)

    integer = types.int64
    return types.void(words, integer, integer, integer, types.uint64, integer, values, integer, integer), generate_code


@compile_intrinsic
def sum_deltas(typing_context: Any, values: Any, start: Any, origin: Any, step: Any) -> Any:
    """Replace VECTOR_LENGTH `values` from `start` on by origin + step * their running sum. Return the last of them."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = _get_address(context, builder, values, arguments[0], arguments[1], VECTOR_LENGTH)
        sums, index_type = builder.load(address, align=1), ir.VectorType(ir.IntType(32), VECTOR_LENGTH)
        item_origin, item_step = (builder.trunc(scalar, sums.type.element) for scalar in arguments[2:])
        sums = builder.mul(sums, _broadcast_scalar(builder, item_step, VECTOR_LENGTH))
        for distance in (1, 2, 4):
            indices = index_type([VECTOR_LENGTH + index - distance for index in range(VECTOR_LENGTH)])
            sums = builder.add(sums, builder.shuffle_vector(sums.type(None), sums, indices))
        builder.store(builder.add(sums, _broadcast_scalar(builder, item_origin, VECTOR_LENGTH)), address, align=1)
        total = builder.zext(builder.extract_element(sums, _INT64(VECTOR_LENGTH - 1)), _INT64)
        return builder.add(arguments[2], total)

    return types.uint64(values, types.int64, types.uint64, types.uint64), generate_code


def _load_block(context: Any, builder: Any, signature: Any, arguments: Any) -> list[Any]:
    """For the `arguments` array, start and scalars, return WORD_BIT_COUNT items and as many copies of each scalar."""
    address = _get_address(context, builder, signature.args[0], arguments[0], arguments[1], WORD_BIT_COUNT)
    return [
        builder.load(address, align=1),
        *(_broadcast_scalar(builder, each, WORD_BIT_COUNT) for each in arguments[2:]),
    ]


@compile_intrinsic
def match_range(typing_context: Any, values: Any, start: Any, low: Any, span: Any) -> Any:
    """Return the word whose bit i tells whether 0 <= values[start + i] - low <= span."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        items, lows, spans = _load_block(context, builder, signature, arguments)
        return builder.bitcast(builder.icmp_unsigned("<=", builder.sub(items, lows), spans), _INT64)

    return types.uint64(values, types.int64, types.int64, types.uint64), generate_code


@compile_intrinsic
def match_bit_set(typing_context: Any, values: Any, start: Any, low: Any, bit_set: Any) -> Any:
    """Return the word whose bit i is bit values[start + i] - low of `bit_set`, or its last bit if there is none."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        items, lows, bit_sets = _load_block(context, builder, signature, arguments)
        last_bits = _broadcast_scalar(builder, _INT64(WORD_BIT_COUNT - 1), WORD_BIT_COUNT)
        shifts = _call_llvm(builder, "umin.v64i64", items.type, builder.sub(items, lows), last_bits)
        bits = builder.trunc(builder.lshr(bit_sets, shifts), ir.VectorType(ir.IntType(1), WORD_BIT_COUNT))
        return builder.bitcast(bits, _INT64)

    return types.uint64(values, types.int64, types.int64, types.uint64), generate_code


@compile_intrinsic
def find_unequal_items(typing_context: Any, items: Any, start: Any, value: Any) -> Any:
    """Return the word whose bit i tells whether items[start + i] != value."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(
            builder.icmp_unsigned("!=", *_load_block(context, builder, signature, arguments)), _INT64
        )

    return types.uint64(items, types.int64, items.dtype), generate_code


@compile_intrinsic
def multiply_and_add(typing_context: Any, first: Any, second: Any, addend: Any) -> Any:
    """Return first * second + addend, rounded once."""
    return types.float64(*[types.float64] * 3), lambda context, builder, signature, arguments: builder.fma(*arguments)


@compile_intrinsic
def _compress_block(typing_context: Any, source: Any, word: Any, start: Any, target: Any, count: Any) -> Any:
    """Do `compress_items` for the items of one `word` from `start` on, after `count` others. Return the new count."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        integer, bit_count, position = ir.IntType(64), max(source.dtype.bitwidth, 32), arguments[4]
        length = 512 // bit_count
        vector_type, mask_type = ir.VectorType(ir.IntType(bit_count), length), ir.VectorType(ir.IntType(1), length)
        name = f"experimental.vector.compress.v{length}i{bit_count}"
        for offset in range(0, WORD_BIT_COUNT, length):
            first = builder.add(arguments[2], integer(offset))
            items = builder.load(_get_address(context, builder, source, arguments[0], first, length), align=1)
            bits = builder.trunc(builder.lshr(arguments[1], integer(offset)), ir.IntType(length))
            mask = builder.bitcast(bits, mask_type)
            wide_items = builder.zext(items, vector_type)
            selected = _call_llvm(builder, name, vector_type, wide_items, mask, vector_type(ir.Undefined))
            selected = builder.trunc(selected, items.type)
            builder.store(selected, _get_address(context, builder, target, arguments[3], position, length), align=1)
            position = builder.add(position, builder.ctpop(builder.zext(bits, integer)))
        return position

    return types.int64(source, types.uint64, types.int64, target, types.int64), generate_code


@compile_intrinsic
def count_set_bits(typing_context: Any, word: Any) -> Any:
    return types.int64(types.uint64), lambda context, builder, signature, arguments: builder.ctpop(arguments[0])


@create_kernel_decorator()
def allocate_values(count: int) -> np.ndarray:
    """Return uninitialized int64 items that start at a cache line, so that no vector of them spans two."""
    values = np.empty(count + _LINE_BYTES // 8, np.int64)
    return values[-np.int64(values.ctypes.data) % _LINE_BYTES // 8 :][:count]


@compile_leaf_kernel
def intersect_mask(mask: np.ndarray, flags: np.ndarray) -> int:
    """Clear the bits of the uint64 `mask` whose byte in `flags` is 0. Return how many of len(flags) bits remain."""
    count, word_count = 0, len(flags) // WORD_BIT_COUNT
    for index in range(word_count):
        mask[index] &= find_unequal_items(flags, index * WORD_BIT_COUNT, 0)
        count += count_set_bits(mask[index])
    if len(flags) % WORD_BIT_COUNT:
        word = np.uint64(0)
        for bit in range(len(flags) % WORD_BIT_COUNT):
            word |= np.uint64(flags[word_count * WORD_BIT_COUNT + bit]) << np.uint64(bit)
        mask[word_count] &= word
        count += count_set_bits(mask[word_count])
    return count


@compile_leaf_kernel
def compress_items(source: np.ndarray, mask: np.ndarray, target: np.ndarray) -> int:
    """Copy the integers of `source` whose bit in `mask` is set to the start of `target`, and return their count.

    It overwrites up to len(source) items of `target`, which may be `source` itself.
    """
    count, word_count = 0, len(source) // WORD_BIT_COUNT
    for index in range(word_count):
        if mask[index]:
            count = _compress_block(source, mask[index], index * WORD_BIT_COUNT, target, count)
    for bit in range(len(source) % WORD_BIT_COUNT):
        target[count] = source[word_count * WORD_BIT_COUNT + bit]
        count += 1 if mask[word_count] >> np.uint64(bit) & np.uint64(1) else 0
    return count
