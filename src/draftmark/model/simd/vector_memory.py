"""Moves the vectors of vectors.py from and to arrays of numbers and of float64 records."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.simd.lanes import LANE_COUNT, compile_intrinsic
from draftmark.model.simd.reductions import load_masked, mask_lanes
from draftmark.model.simd.vectors import DOUBLES, VECTOR, VECTOR_BYTES, vectorize_type

_ROW_SIZE = 4  # Of the rows that `gather_rows` transposes.
_INT32, _INT64 = ir.IntType(32), ir.IntType(64)


def _clamp_index(builder: Any, first: Any, lane: int, array: Any) -> Any:
    """Return the smaller of `first + lane` and the last index of `array`."""
    index, last = builder.add(first, _INT64(lane)), builder.sub(array.nitems, _INT64(1))
    return builder.select(builder.icmp_signed("<", index, last), index, last)


def interleave_vectors(builder: Any, vectors: list[Any], round_count: int) -> list[Any]:
    """Each round rotates the bits of an item's flat index left by one."""
    size, middle = vectors[0].type.count, len(vectors) // 2
    mask_type = ir.VectorType(_INT32, size)
    masks = [[start + lane // 2 + lane % 2 * size for lane in range(size)] for start in (0, size // 2)]
    for _ in range(round_count):
        pairs = zip(vectors[:middle], vectors[middle:], strict=True)
        vectors = [builder.shuffle_vector(*pair, mask_type(mask)) for pair in pairs for mask in masks]
    return vectors


def _load_columns(builder: Any, addresses: list[Any], offset: Any) -> list[Any]:
    """Return the columns of the _ROW_SIZE doubles at `offset` from each lane's address."""
    row_type, rows = ir.VectorType(ir.DoubleType(), _ROW_SIZE), []
    for address in addresses:
        first = builder.gep(builder.bitcast(address, ir.DoubleType().as_pointer()), [offset])
        rows.append(builder.load(builder.bitcast(first, row_type.as_pointer()), align=8))
    mask = ir.VectorType(_INT32, LANE_COUNT)([lane // 2 + lane % 2 * _ROW_SIZE for lane in range(LANE_COUNT)])
    pairs = zip(rows[:_ROW_SIZE], rows[_ROW_SIZE:], strict=True)
    return interleave_vectors(builder, [builder.shuffle_vector(*pair, mask) for pair in pairs], 2)


def _store_on_stack(context: Any, builder: Any, record_type: Any, fields: list[Any]) -> Any:
    """The compiler keeps such a record in registers, and drops its unused fields, if all its indices are constants."""
    memory = cgutils.alloca_once(builder, ir.ArrayType(DOUBLES, len(fields)))
    memory.align = VECTOR_BYTES
    for index, field in enumerate(fields):
        builder.store(field, cgutils.gep_inbounds(builder, memory, 0, index))
    return builder.bitcast(memory, context.get_value_type(record_type))


@compile_intrinsic
def create_zero_record(typing_context: Any, records: Any) -> Any:
    """Return a record like those of `records`, of zero vectors. It is valid until the next call or the caller's end."""
    record_type = vectorize_type(records.dtype)
    zeros = [DOUBLES(None)] * (record_type.size // VECTOR_BYTES)
    return record_type(records), lambda context, builder, *_: _store_on_stack(context, builder, record_type, zeros)


@compile_intrinsic
def load_records(typing_context: Any, records: Any, first: Any) -> Any:
    """As `create_zero_record`, with `records[first + lane]` in each lane. Lanes past the end repeat the last record."""
    assert records.dtype.size % (8 * _ROW_SIZE) == 0

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source = context.make_array(records)(context, builder, arguments[0])
        indices = [_clamp_index(builder, arguments[1], lane, source) for lane in range(LANE_COUNT)]
        addresses = [builder.gep(source.data, [index]) for index in indices]
        offsets = range(0, records.dtype.size // 8, _ROW_SIZE)
        fields = [field for offset in offsets for field in _load_columns(builder, addresses, _INT64(offset))]
        return _store_on_stack(context, builder, signature.return_type, fields)

    return vectorize_type(records.dtype)(records, types.int64), generate_code


@compile_intrinsic
def gather_rows(typing_context: Any, values: Any, offsets: Any, shift: Any) -> Any:
    """Return four vectors: in each lane, the float64 `values` from the flat index `offsets[lane] + shift` on."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, positions = (context.make_array(signature.args[i])(context, builder, arguments[i]).data for i in (0, 1))
        indices = [builder.load(builder.gep(positions, [_INT64(lane)])) for lane in range(LANE_COUNT)]
        columns = _load_columns(builder, [builder.gep(source, [index]) for index in indices], arguments[2])
        return context.make_tuple(builder, signature.return_type, columns)

    return types.UniTuple(VECTOR, _ROW_SIZE)(values, offsets, types.int64), generate_code


@compile_intrinsic
def gather_vector(typing_context: Any, values: Any, offset: Any, stride: Any, indices: Any, first: Any) -> Any:
    """Return `values.flat[offset + stride * indices[first + lane]]`. Lanes past the end of `indices` repeat the last.

    `values` are floats, or the uint16 bits of float16 numbers. `indices` are int64.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, positions = (context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 3))
        base = builder.gep(source.data, [arguments[1]])
        vector = ir.VectorType(context.get_data_type(values.dtype), LANE_COUNT)(None)
        for lane in range(LANE_COUNT):
            index = builder.load(builder.gep(positions.data, [_clamp_index(builder, arguments[4], lane, positions)]))
            value = builder.load(builder.gep(base, [builder.mul(index, arguments[2])]))
            vector = builder.insert_element(vector, value, _INT32(lane))
        if values.dtype == types.uint16:
            vector = builder.bitcast(vector, ir.VectorType(ir.HalfType(), LANE_COUNT))
        return builder.fpext(vector, DOUBLES)

    return VECTOR(values, types.int64, types.int64, indices, types.int64), generate_code


@compile_intrinsic
def transpose_rows(typing_context: Any, values: Any, offset: Any, rows: Any, span: Any, vectors: Any) -> Any:
    """Set `vectors[index]` to the float32 `values[offset + rows[lane] * len(vectors) + index]`, at least in `span`.

    LANE_COUNT vectors past the end of `vectors` may be overwritten.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        source, keys, target = (
            context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 2, 4)
        )
        floats, (first, stop) = ir.VectorType(ir.FloatType(), LANE_COUNT), cgutils.unpack_tuple(builder, arguments[3])
        starts = [builder.load(builder.gep(keys.data, [_INT64(lane)])) for lane in range(LANE_COUNT)]
        starts = [builder.add(arguments[1], builder.mul(start, target.nitems)) for start in starts]
        with cgutils.for_range_slice(builder, first, stop, _INT64(LANE_COUNT)) as (index, _):
            mask = mask_lanes(builder, index, stop, LANE_COUNT)
            addresses = [builder.gep(source.data, [builder.add(start, index)]) for start in starts]
            items = [load_masked(builder, address, mask, floats) for address in addresses]
            for position, column in enumerate(interleave_vectors(builder, items, 3)):
                address = builder.gep(target.data, [builder.add(index, _INT64(position))])
                builder.store(builder.fpext(column, DOUBLES), address)

    return types.void(values, types.int64, rows, types.UniTuple(types.int64, 2), vectors), generate_code


@compile_intrinsic
def load_vector(typing_context: Any, values: Any, first: Any) -> Any:
    """Return LANE_COUNT of the float64 `values`, from the index `first` on. It does not check bounds."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.gep(context.make_array(values)(context, builder, arguments[0]).data, [arguments[1]])
        return builder.load(builder.bitcast(address, DOUBLES.as_pointer()), align=8)

    return VECTOR(values, types.int64), generate_code


@compile_intrinsic
def store_vector(typing_context: Any, vector: Any, target: Any, first: Any) -> Any:
    """Write the lanes that fit to the float64 or boolean `target`, from the index `first` on."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        items, array = arguments[0], context.make_array(target)(context, builder, arguments[1])
        if target.dtype == types.boolean:
            flags = builder.fcmp_unordered("!=", items, DOUBLES(None))
            items = builder.zext(flags, ir.VectorType(ir.IntType(8), LANE_COUNT))
        address, count = builder.gep(array.data, [arguments[2]]), builder.sub(array.nitems, arguments[2])
        with builder.if_else(builder.icmp_signed(">=", count, _INT64(LANE_COUNT)), likely=True) as (whole, partial):
            with whole:
                builder.store(items, builder.bitcast(address, items.type.as_pointer()), align=1)
            with partial, cgutils.for_range(builder, count) as loop:
                builder.store(builder.extract_element(items, loop.index), builder.gep(address, [loop.index]))

    return types.void(VECTOR, target, types.int64), generate_code


@compile_intrinsic
def enumerate_lanes(typing_context: Any) -> Any:
    """Return the vector of the lanes' indices."""
    return VECTOR(), lambda *_: DOUBLES([float(lane) for lane in range(LANE_COUNT)])


@compile_intrinsic
def get_lane(typing_context: Any, vector: Any, lane: Any) -> Any:
    return types.float64(VECTOR, types.int64), lambda _, builder, __, arguments: builder.extract_element(*arguments)


@compile_intrinsic
def pack_flags(typing_context: Any, vector: Any) -> Any:
    """Return a bit for each lane: whether it is not 0."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        flags = builder.fcmp_unordered("!=", arguments[0], DOUBLES(None))
        return builder.zext(builder.bitcast(flags, ir.IntType(LANE_COUNT)), _INT64)

    return types.int64(VECTOR), generate_code


@compile_intrinsic
def add_lanes_to_records(typing_context: Any, record: Any, first: Any, stop: Any, records: Any, indices: Any) -> Any:
    """Add each lane of `record` to `records.flat[indices[lane]]`. A lane with a negative index is skipped.

    Only the cache lines from the literal `first` to below the literal `stop` are added.
    """
    if not isinstance(first, types.IntegerLiteral):
        return None

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        target, positions = (context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (3, 4))
        source, addends = builder.bitcast(arguments[0], DOUBLES.as_pointer()), {}
        for line in range(first.literal_value, stop.literal_value):
            offsets = range(line * LANE_COUNT, (line + 1) * LANE_COUNT)
            fields = [builder.load(builder.gep(source, [_INT64(offset)])) for offset in offsets]
            addends[line] = interleave_vectors(builder, fields, 3)
        for lane in range(LANE_COUNT):
            index = builder.load(builder.gep(positions.data, [_INT64(lane)]))
            with builder.if_then(builder.icmp_signed(">=", index, _INT64(0)), likely=True):
                item = builder.gep(target.data, [index])
                for line, lanes in addends.items():
                    address = builder.gep(builder.bitcast(item, DOUBLES.as_pointer()), [_INT64(line)])
                    builder.store(builder.fadd(builder.load(address, align=8), lanes[lane]), address, align=8)

    return types.void(record, first, stop, records, indices), generate_code
