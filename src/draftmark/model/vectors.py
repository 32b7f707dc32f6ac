"""numba types of LANE_COUNT numbers or booleans. LLVM maps them to the vector registers of any CPU.

Vectors support arithmetic, bitwise and comparison operators, min, max, abs and math.sqrt. A scalar operand is converted
to the type of the lanes. A comparison gives a mask, which is a vector of booleans. No load or store checks bounds.
"""

import ctypes
import itertools
import math
import operator
from collections.abc import Callable
from functools import cache, reduce
from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typeconv import Conversion
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import intrinsic, lower_builtin, lower_cast, models, register_model

from draftmark.model.jit import compile_helper

LANE_COUNT = 16
PREFETCH_ITEM_COUNT = 12  # How far a loop over slices or cells prefetches ahead.
GATHER_PADDING_BYTES = 3
VECTOR_BYTES = 8 * LANE_COUNT  # With float64 lanes.

Vector = Any
Mask = Any

CACHE_LINE_BYTES = 64
_DATA_OFFSET = object.__basicsize__  # Of the field `data` in an array object of NumPy's C API.
compile_intrinsic: Any = intrinsic
_SCALAR_TYPES = types.Float, types.Integer, types.Boolean
_INT32, _INT64, _MASK_BITS = ir.IntType(32), ir.IntType(64), ir.IntType(LANE_COUNT)


class _VectorType(types.Type):
    def __init__(self, lane_type: Any) -> None:
        self.lane_type = lane_type
        super().__init__(f"Vector({lane_type})")

    def can_convert_from(self, typing_context: Any, other: Any) -> Any:
        return Conversion.safe if isinstance(other, _SCALAR_TYPES) else None

    def unify(self, typing_context: Any, other: Any) -> Any:
        return self if isinstance(other, _SCALAR_TYPES) else None


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector_type: _VectorType) -> None:
        lane_type = manager.lookup(vector_type.lane_type).get_value_type()
        super().__init__(manager, vector_type, ir.VectorType(lane_type, LANE_COUNT))


_MASK, _DOUBLES = _VectorType(types.boolean), _VectorType(types.float64)


def _shuffle(builder: Any, first: Any, second: Any, lanes: list[int]) -> Any:
    return builder.shuffle_vector(first, second, ir.VectorType(_INT32, len(lanes))(lanes))


def _broadcast_scalar(context: Any, builder: Any, source_type: Any, target_type: Any, value: Any) -> Any:
    value = context.cast(builder, value, source_type, target_type.lane_type)
    vector = builder.insert_element(context.get_value_type(target_type)(None), value, _INT32(0))
    return _shuffle(builder, vector, vector, [0] * LANE_COUNT)


for _scalar_type in (*_SCALAR_TYPES, types.IntegerLiteral, types.BooleanLiteral):
    lower_cast(_scalar_type, _VectorType)(_broadcast_scalar)


def _define_function(function: Any, generate_code: Callable[..., Any], result_type: Any = None) -> None:
    """Define `function` for vectors. `generate_code` takes an LLVM builder, the lane type and the arguments."""

    @infer_global(function)
    class Template(AbstractTemplate):
        def generic(self, arguments: tuple, keywords: dict) -> Any:
            others = [each for each in dict.fromkeys(arguments) if not isinstance(each, _SCALAR_TYPES)]
            if len(others) == 1 and isinstance(others[0], _VectorType):
                return (result_type or others[0])(*others * len(arguments))
            return None

    for count in (1, 2, 3):
        lower_builtin(function, *[_VectorType] * count)(
            lambda _, builder, signature, values: generate_code(builder, signature.args[0].lane_type, *values)
        )


def _compare(symbol: str, builder: Any, lane_type: Any, first: Any, second: Any) -> Any:
    if isinstance(lane_type, types.Float):
        return builder.fcmp_ordered(symbol, first, second)
    return (builder.icmp_signed if lane_type.signed else builder.icmp_unsigned)(symbol, first, second)


def _call_llvm(builder: Any, name: str, result_type: Any, *values: Any) -> Any:
    function_type = ir.FunctionType(result_type, [value.type for value in values])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, f"llvm.{name}"), values)


def _define_operator(name: str, float_instruction: str, integer_instruction: str) -> None:
    def generate_code(builder: Any, lane_type: Any, *values: Any) -> Any:
        return getattr(builder, float_instruction if isinstance(lane_type, types.Float) else integer_instruction)(
            *values
        )

    for prefix in ("", "i"):
        if function := getattr(operator, f"__{prefix}{name}__", None):
            _define_function(function, generate_code)


def _define_comparison(function: Any, symbol: str) -> None:
    _define_function(function, lambda *arguments: _compare(symbol, *arguments), _MASK)


def _define_extreme(function: Any, symbol: str) -> None:
    def generate_code(builder: Any, lane_type: Any, *values: Any) -> Any:
        return reduce(lambda old, new: builder.select(_compare(symbol, builder, lane_type, new, old), new, old), values)

    _define_function(function, generate_code)


def _define_unary_function(function: Any, name: str) -> None:
    _define_function(function, lambda builder, _, value: _call_llvm(builder, f"{name}.v16f64", value.type, value))


for _name in ("add", "sub", "mul", "neg"):
    _define_operator(_name, f"f{_name}", _name)
for _name, _instruction in {"and": "and_", "or": "or_", "xor": "xor", "invert": "not_", "lshift": "shl"}.items():
    _define_operator(_name, "", _instruction)
_define_operator("truediv", "fdiv", "")
for _name, _symbol in {"lt": "<", "le": "<=", "eq": "==", "ne": "!=", "ge": ">=", "gt": ">"}.items():
    _define_comparison(getattr(operator, _name), _symbol)
_define_extreme(min, "<")
_define_extreme(max, ">")
_define_unary_function(abs, "fabs")
_define_unary_function(math.sqrt, "sqrt")


@cache
def _get_vector_type(dtype: Any) -> _VectorType:
    return _VectorType(dtype.instance_type)


def _compute_pointer(builder: Any, item_type: Any, address: Any, index: Any) -> Any:
    return builder.gep(builder.inttoptr(address, item_type.as_pointer()), [index])


@compile_intrinsic
def select(typing_context: Any, mask: Any, if_true: Any, if_false: Any) -> Any:
    """Return `if_true if mask else if_false` in each lane. Two scalars give float64 lanes."""
    result = next((each for each in (if_true, if_false) if isinstance(each, _VectorType)), _DOUBLES)
    return result(_MASK, result, result), lambda _, builder, __, values: builder.select(*values)


@compile_intrinsic
def broadcast(typing_context: Any, value: Any) -> Any:
    result = _VectorType(types.unliteral(value))
    return result(result), lambda _, __, ___, values: values[0]


@compile_intrinsic
def convert_lanes(typing_context: Any, vector: Any, dtype: Any) -> Any:
    """Convert a vector of integers to the NumPy scalar type `dtype`, which is at least as wide."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        is_signed, target_type = vector.lane_type.signed, context.get_value_type(signature.return_type)
        if isinstance(dtype.instance_type, types.Float):
            return (builder.sitofp if is_signed else builder.uitofp)(arguments[0], target_type)
        return (builder.sext if is_signed else builder.zext)(arguments[0], target_type)

    return _get_vector_type(dtype)(vector, dtype), generate_code


@compile_intrinsic
def view_doubles(typing_context: Any, bits: Any) -> Any:
    return _DOUBLES(bits), lambda context, builder, _, values: builder.bitcast(
        values[0], context.get_value_type(_DOUBLES)
    )


@compile_intrinsic
def load_vector(typing_context: Any, address: Any, first: Any, dtype: Any) -> Any:
    """Return the items from `first` on of the array of `dtype` at `address`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector_type = context.get_value_type(signature.return_type)
        pointer = _compute_pointer(builder, vector_type.element, *arguments[:2])
        return builder.load(builder.bitcast(pointer, vector_type.as_pointer()), align=1)

    return _get_vector_type(dtype)(types.int64, types.int64, dtype), generate_code


def _gather_lanes(context: Any, builder: Any, lane_type: Any, values: Any) -> Any:
    """Load the lanes from `address` + `width` * the unsigned `indices`, which are the `values`."""
    address, indices, width = values
    offsets, vector_type = _VectorType(types.int64), context.get_value_type(_VectorType(lane_type))
    address, width = (_broadcast_scalar(context, builder, types.int64, offsets, each) for each in (address, width))
    addresses = builder.add(address, builder.mul(builder.zext(indices, address.type), width))
    pointers = builder.inttoptr(addresses, ir.VectorType(vector_type.element.as_pointer(), LANE_COUNT))
    name = f"masked.gather.v{LANE_COUNT}{vector_type.element.intrinsic_name}.v{LANE_COUNT}p0"
    all_lanes = context.get_value_type(_MASK)([1] * LANE_COUNT)
    return _call_llvm(builder, name, vector_type, pointers, _INT32(1), all_lanes, vector_type(None))


@compile_intrinsic
def gather_vector(typing_context: Any, address: Any, indices: Any, dtype: Any) -> Any:
    """Return the items at the unsigned vector `indices` of the array of `dtype` at `address`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        lane_type = dtype.instance_type
        return _gather_lanes(context, builder, lane_type, (*arguments[:2], _INT64(lane_type.bitwidth // 8)))

    return _get_vector_type(dtype)(types.int64, indices, dtype), generate_code


@compile_intrinsic
def _gather_words(typing_context: Any, address: Any, indices: Any, width: Any) -> Any:
    signature = _VectorType(types.uint32)(types.int64, indices, types.int64)
    return signature, lambda context, builder, _, values: _gather_lanes(context, builder, types.uint32, values)


@compile_helper
def gather_codes(address: int, indices: Vector, width: int) -> Vector:
    """Return unsigned items of up to 4 bytes as uint32. The array needs GATHER_PADDING_BYTES after its last item."""
    return _gather_words(address, indices, width) & ((1 << 8 * width) - 1)


@compile_intrinsic
def store_vector(typing_context: Any, address: Any, first: Any, vector: Any) -> Any:
    """Write the items from `first` on of the array at `address`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = _compute_pointer(builder, arguments[2].type.element, *arguments[:2])
        builder.store(arguments[2], builder.bitcast(pointer, arguments[2].type.as_pointer()), align=1)

    return types.void(types.int64, types.int64, vector), generate_code


def _prefetch_line(builder: Any, address: Any, locality: int = 3) -> None:
    flags = map(_INT32, (0, locality, 1))  # Read, and data.
    _call_llvm(builder, "prefetch.p0", ir.VoidType(), builder.inttoptr(address, cgutils.voidptr_t), *flags)


@compile_intrinsic
def prefetch(typing_context: Any, address: Any) -> Any:
    """Start loading the cache line at `address`, which may be invalid."""
    return types.void(types.int64), lambda _, builder, __, values: _prefetch_line(builder, values[0])


@compile_intrinsic
def prefetch_far(typing_context: Any, address: Any) -> Any:
    """Like `prefetch`, but only into the second-level cache."""
    return types.void(types.int64), lambda _, builder, __, values: _prefetch_line(builder, values[0], 2)


@compile_intrinsic
def prefetch_item(typing_context: Any, array: Any, index: Any) -> Any:
    """Start loading the item of a contiguous array at the flat `index`, which may be out of bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = context.make_array(array)(context, builder, arguments[0]).data
        address, size = (
            builder.ptrtoint(builder.gep(data, [arguments[1]]), _INT64),
            context.get_abi_sizeof(data.type.pointee),
        )
        for offset in range(0, size + CACHE_LINE_BYTES - 8, CACHE_LINE_BYTES):
            _prefetch_line(builder, builder.add(address, _INT64(min(offset, size - 1))))

    return types.void(array, types.int64), generate_code


@compile_intrinsic
def allocate_stack(typing_context: Any, size_bytes: Any) -> Any:
    """Return the address of uninitialized memory that is aligned for vectors. `size_bytes` is a constant."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        memory = cgutils.alloca_once(builder, ir.IntType(8), size_bytes.literal_value)
        memory.align = VECTOR_BYTES
        return builder.ptrtoint(memory, _INT64)

    return (types.int64(size_bytes), generate_code) if isinstance(size_bytes, types.IntegerLiteral) else None


@compile_intrinsic
def view_array(typing_context: Any, address: Any, item: Any, shape: Any) -> Any:
    """Return the contiguous array at `address` of the dtype `item`, or of values like it, such as vectors."""
    item_type = item.dtype if isinstance(item, types.DTypeSpec) else item
    array_type = types.Array(item_type, len(shape), "C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        array, lengths = context.make_array(array_type)(context, builder), cgutils.unpack_tuple(builder, arguments[2])
        item_size = _INT64(context.get_abi_sizeof(context.get_data_type(item_type)))
        strides = [reduce(builder.mul, lengths[axis + 1 :], item_size) for axis in range(len(lengths))]
        data = builder.inttoptr(arguments[0], array.data.type)
        context.populate_array(array, data=data, shape=lengths, strides=strides, itemsize=item_size, meminfo=None)
        return array._getvalue()

    return array_type(types.int64, item, types.UniTuple(types.int64, len(shape))), generate_code


@compile_intrinsic
def unpack_mask(typing_context: Any, bits: Any) -> Any:
    return _MASK(types.uint16), lambda context, builder, _, values: builder.bitcast(
        *values, context.get_value_type(_MASK)
    )


@compile_helper
def mask_lanes(count: int) -> Mask:
    """Return the mask of the first `count` lanes, which is at most LANE_COUNT."""
    return unpack_mask((1 << max(count, 0)) - 1)


@compile_intrinsic
def pack_mask(typing_context: Any, mask: Any) -> Any:
    """Return an int64 with a bit for each lane."""
    return types.int64(_MASK), lambda _, builder, __, values: builder.zext(builder.bitcast(*values, _MASK_BITS), _INT64)


@compile_intrinsic
def count_lanes(typing_context: Any, mask: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        bits = builder.zext(builder.bitcast(arguments[0], _MASK_BITS), _INT64)
        return _call_llvm(builder, "ctpop.i64", _INT64, bits)

    return types.int64(_MASK), generate_code


@compile_intrinsic
def add_lane_sums(typing_context: Any, address: Any, vectors: Any) -> Any:
    """Add the sum of the lanes of each of `vectors` to consecutive float64 at `address`. Their count is a power of 2.

    Adding pairs of vectors while interleaving them takes a third of the instructions of separate sums.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        def fold(first: Any, second: Any, lanes: list[int], distance: int) -> Any:
            return builder.fadd(*(_shuffle(builder, first, second, [i + d for i in lanes]) for d in (0, distance)))

        width, sums = LANE_COUNT // 2, cgutils.unpack_tuple(builder, arguments[1])
        sums, distance = [fold(each, each, list(range(width)), width) for each in sums], 1
        while len(sums) > 1:
            lanes = [lane + (width - distance) * bool(lane & distance) for lane in range(width)]
            sums, distance = [fold(sums[i], sums[i + 1], lanes, distance) for i in range(0, len(sums), 2)], 2 * distance
        (total,) = sums
        while (width := width // 2) >= len(vectors):
            total = fold(total, total, list(range(width)), width)
        pointer = builder.inttoptr(arguments[0], total.type.as_pointer())
        builder.store(builder.fadd(builder.load(pointer, align=8), total), pointer, align=8)

    return types.void(types.int64, types.UniTuple(_DOUBLES, len(vectors))), generate_code


@compile_intrinsic
def transpose_vectors(typing_context: Any, source: Any, target: Any, target_stride: Any) -> Any:
    """Write lane i of the LANE_COUNT float64 vectors at `source` as a vector at `target` + i * `target_stride`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        width = LANE_COUNT // 2  # Blocks of this size fit the registers.
        source, target, stride = arguments
        pointer_type = ir.VectorType(ir.DoubleType(), width).as_pointer()
        for first_row, first_lane in itertools.product((0, width), repeat=2):
            offsets = (_INT64((first_row + row) * VECTOR_BYTES + 8 * first_lane) for row in range(width))
            rows = [
                builder.load(builder.inttoptr(builder.add(source, each), pointer_type), align=8) for each in offsets
            ]
            for distance in (1, 2, 4):
                lanes = [lane + (width - distance) * bool(lane & distance) for lane in range(width)]
                rows = [
                    _shuffle(
                        builder, rows[row & ~distance], rows[row | distance], [i + (row & distance) for i in lanes]
                    )
                    for row in range(width)
                ]
            for lane, row in enumerate(rows, first_lane):
                address = builder.add(builder.add(target, _INT64(8 * first_row)), builder.mul(stride, _INT64(lane)))
                builder.store(row, builder.inttoptr(address, pointer_type), align=8)

    return types.void(types.int64, types.int64, types.int64), generate_code


@compile_helper
def prefetch_range(doubles: np.ndarray, first: int, stop: int) -> None:
    """Start loading the items of a float64 array from the flat index `first` to below `stop`."""
    while first < stop:
        prefetch_item(doubles, first)
        first += CACHE_LINE_BYTES // 8
    prefetch_item(doubles, stop - 1)


def get_address(array: np.ndarray) -> int:
    """`array` must be contiguous. `array.ctypes.data` takes ten times as long."""
    return ctypes.c_int64.from_address(id(array) + _DATA_OFFSET).value


def allocate_aligned(shape: tuple[int, ...], dtype: Any = np.float64) -> np.ndarray:
    """Return zeros that start at a cache line, so that no vector of them spans two."""
    size_bytes = math.prod(shape) * np.dtype(dtype).itemsize
    memory = np.zeros(size_bytes + CACHE_LINE_BYTES, np.uint8)
    return np.ndarray(shape, dtype, memory, -get_address(memory) % CACHE_LINE_BYTES)
