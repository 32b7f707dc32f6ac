"""Sums that stay in vector registers. None checks bounds."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.simd.lanes import LANE_COUNT, broadcast_value, compile_intrinsic

WIDE_LANE_COUNT = 32

_HALF_LANE_COUNT = 16
_INT32, _INT64 = ir.IntType(32), ir.IntType(64)


def _call_intrinsic(builder: Any, name: str, return_type: Any, operands: list[Any], **flags: Any) -> Any:
    function_type = ir.FunctionType(return_type, [operand.type for operand in operands])
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), operands, **flags)


@compile_intrinsic
def sum_float16(typing_context: Any, values: Any, first: Any, stop: Any) -> Any:
    """Return the float32 sum of `values[first:stop]`, which are the uint16 bits of float16 numbers."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        size, data = _HALF_LANE_COUNT, context.make_array(values)(context, builder, arguments[0]).data
        bits, floats = ir.VectorType(ir.IntType(16), size), ir.VectorType(ir.FloatType(), size)
        sums = cgutils.alloca_once_value(builder, floats(None))
        with cgutils.for_range_slice(builder, arguments[1], arguments[2], _INT64(size)) as (index, _):
            counts = broadcast_value(builder, builder.trunc(builder.sub(arguments[2], index), _INT32), size)
            mask = builder.icmp_signed("<", ir.VectorType(_INT32, size)(list(range(size))), counts)
            operands = [builder.gep(data, [index]), _INT32(2), mask, bits(None)]
            items = _call_intrinsic(builder, f"llvm.masked.load.v{size}i16.p0", bits, operands)
            addends = builder.fpext(builder.bitcast(items, ir.VectorType(ir.HalfType(), size)), floats)
            builder.store(builder.fadd(builder.load(sums), addends), sums)
        name, operands = f"llvm.vector.reduce.fadd.v{size}f32", [floats.element(-0.0), builder.load(sums)]
        return _call_intrinsic(builder, name, floats.element, operands, fastmath=("reassoc",))

    return types.float32(values, types.int64, types.int64), generate_code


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


sum_rows, sum_wide_rows = _create_row_summer(LANE_COUNT), _create_row_summer(WIDE_LANE_COUNT)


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
