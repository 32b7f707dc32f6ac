"""Sums that stay in vector registers. None checks bounds."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.simd.lanes import broadcast_value, compile_intrinsic

_HALF_LANE_COUNT = 16
_INT32, _INT64 = ir.IntType(32), ir.IntType(64)
_FLOATS = ir.VectorType(ir.FloatType(), _HALF_LANE_COUNT)


def _call_intrinsic(builder: Any, name: str, return_type: Any, operands: list[Any], **flags: Any) -> Any:
    function_type = ir.FunctionType(return_type, [operand.type for operand in operands])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), operands, **flags)


def mask_lanes(builder: Any, index: Any, stop: Any, lane_count: int = _HALF_LANE_COUNT) -> Any:
    """Return an LLVM vector that says for each lane whether `index + lane` is below `stop`."""
    counts = broadcast_value(builder, builder.trunc(builder.sub(stop, index), _INT32), lane_count)
    return builder.icmp_signed("<", counts.type(list(range(lane_count))), counts)


def load_masked(builder: Any, address: Any, mask: Any, vector_type: Any) -> Any:
    """Return the LLVM vector at `address`. Lanes outside `mask` are not read, and are 0."""
    name = f"llvm.masked.load.v{vector_type.count}{vector_type.element.intrinsic_name}.p0"
    return _call_intrinsic(builder, name, vector_type, [address, _INT32(2), mask, vector_type(None)])


def _load_float16(builder: Any, address: Any, mask: Any) -> Any:
    bits = load_masked(builder, address, mask, ir.VectorType(ir.IntType(16), _HALF_LANE_COUNT))
    return builder.fpext(builder.bitcast(bits, ir.VectorType(ir.HalfType(), _HALF_LANE_COUNT)), _FLOATS)


@compile_intrinsic
def sum_float16(typing_context: Any, values: Any, first: Any, stop: Any) -> Any:
    """Return the float32 sum of `values[first:stop]`, which are the uint16 bits of float16 numbers."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = context.make_array(values)(context, builder, arguments[0]).data
        sums = cgutils.alloca_once_value(builder, _FLOATS(None))
        with cgutils.for_range_slice(builder, arguments[1], arguments[2], _INT64(_HALF_LANE_COUNT)) as (index, _):
            addends = _load_float16(builder, builder.gep(data, [index]), mask_lanes(builder, index, arguments[2]))
            builder.store(builder.fadd(builder.load(sums), addends), sums)
        name, operands = f"llvm.vector.reduce.fadd.v{_HALF_LANE_COUNT}f32", [_FLOATS.element(-0.0), builder.load(sums)]
        return _call_intrinsic(builder, name, _FLOATS.element, operands, fastmath=("reassoc",))

    return types.float32(values, types.int64, types.int64), generate_code


@compile_intrinsic
def add_float16_rows(typing_context: Any, target: Any, scale: Any, values: Any, row_count: Any, stride: Any) -> Any:
    """Add `scale` times `row_count` rows of `values`, which are as in `sum_float16`, to the float32 `target`.

    The rows start `stride` items apart, and have the length of `target`.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        output, source = (context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 2))
        scales, suffix = broadcast_value(builder, arguments[1], _HALF_LANE_COUNT), f"v{_HALF_LANE_COUNT}f32.p0"
        with cgutils.for_range_slice(builder, _INT64(0), output.nitems, _INT64(_HALF_LANE_COUNT)) as (index, _):
            mask, sums = mask_lanes(builder, index, output.nitems), cgutils.alloca_once_value(builder, _FLOATS(None))
            with cgutils.for_range(builder, arguments[3]) as loop:
                address = builder.gep(source.data, [builder.add(index, builder.mul(loop.index, arguments[4]))])
                builder.store(builder.fadd(builder.load(sums), _load_float16(builder, address, mask)), sums)
            operands = [builder.gep(output.data, [index]), _INT32(4), mask]
            earlier = _call_intrinsic(builder, f"llvm.masked.load.{suffix}", _FLOATS, [*operands, _FLOATS(None)])
            totals = builder.fadd(earlier, builder.fmul(scales, builder.load(sums)))
            _call_intrinsic(builder, f"llvm.masked.store.{suffix}", ir.VoidType(), [totals, *operands])

    return types.void(target, types.float32, values, types.int64, types.int64), generate_code


def _create_row_summer(lane_count: int) -> Any:
    @compile_intrinsic
    def sum_rows(typing_context: Any, target: Any, matrix: Any, lane: Any, rows: Any, scales: Any) -> Any:
        """Set `lane_count` items of the float64 `target`, from `lane` on, to `matrix[0] + scales @ matrix[rows]`."""

        def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            output, source, indices, factors = (
                context.make_array(signature.args[position])(context, builder, arguments[position])
                for position in (0, 1, 3, 4)
            )
            floats, doubles = ir.VectorType(ir.FloatType(), lane_count), ir.VectorType(ir.DoubleType(), lane_count)
            base, size = builder.gep(source.data, [arguments[2]]), builder.extract_value(source.shape, 1)

            def load_row(row: Any) -> Any:
                address = builder.gep(base, [builder.mul(row, size)])
                return builder.load(builder.bitcast(address, floats.as_pointer()), align=4)

            sums = cgutils.alloca_once_value(builder, floats(None))
            with cgutils.for_range(builder, indices.nitems) as loop:
                row = builder.zext(builder.load(builder.gep(indices.data, [loop.index])), _INT64)
                scale = broadcast_value(builder, builder.load(builder.gep(factors.data, [loop.index])), lane_count)
                builder.store(builder.fadd(builder.load(sums), builder.fmul(load_row(row), scale)), sums)
            total = builder.fadd(*(builder.fpext(each, doubles) for each in (load_row(_INT64(0)), builder.load(sums))))
            address = builder.bitcast(builder.gep(output.data, [arguments[2]]), doubles.as_pointer())
            builder.store(total, address, align=8)

        return types.void(target, matrix, types.int64, rows, scales), generate_code

    return sum_rows


sum_8_columns, sum_16_columns, sum_32_columns, sum_64_columns = map(_create_row_summer, (8, 16, 32, 64))


@compile_intrinsic
def sum_weighted_rows(typing_context: Any, matrix: Any, rows: Any, weights: Any) -> Any:
    """Return `weights @ matrix[rows]` in float64, for four float32 columns. `weights` may be longer than `rows`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, indices, factors = (
            context.make_array(array_type)(context, builder, array)
            for array_type, array in zip(signature.args, arguments, strict=True)
        )
        floats, doubles = ir.VectorType(ir.FloatType(), 4), ir.VectorType(ir.DoubleType(), 4)
        base, sums = (
            builder.bitcast(source.data, floats.as_pointer()),
            cgutils.alloca_once_value(builder, doubles(None)),
        )
        with cgutils.for_range(builder, indices.nitems) as loop:
            row = builder.zext(builder.load(builder.gep(indices.data, [loop.index])), _INT64)
            weight = broadcast_value(builder, builder.load(builder.gep(factors.data, [loop.index])), 4)
            addend = builder.fpext(builder.fmul(builder.load(builder.gep(base, [row]), align=4), weight), doubles)
            builder.store(builder.fadd(builder.load(sums), addend), sums)
        totals = [builder.extract_element(builder.load(sums), _INT32(lane)) for lane in range(4)]
        return context.make_tuple(builder, signature.return_type, totals)

    return types.UniTuple(types.float64, 4)(matrix, rows, weights), generate_code
