"""Vector operations on lines: the LINE_SIZE float32 values of a cache line. Indices are flat and unchecked."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.extending import models, register_model

from draftmark.model.simd.lanes import CACHE_LINE_BYTES, LANE_COUNT, broadcast_value, compile_intrinsic

LINE_SIZE = CACHE_LINE_BYTES // 4

_FLOATS = ir.VectorType(ir.FloatType(), LINE_SIZE)


class _LineType(types.Type):
    pass


_LINE = _LineType("Line")


@register_model(_LineType)
class _LineModel(models.PrimitiveModel):
    def __init__(self, manager: Any, line_type: _LineType) -> None:
        super().__init__(manager, line_type, _FLOATS)


def _get_address(context: Any, builder: Any, array_type: Any, arguments: Any, lane_count: int) -> Any:
    """Return a pointer to a vector of the array `arguments[0]`, at the index `arguments[1]`."""
    data = context.make_array(array_type)(context, builder, arguments[0]).data
    return builder.bitcast(builder.gep(data, [arguments[1]]), ir.VectorType(data.type.pointee, lane_count).as_pointer())


@compile_intrinsic
def load_line(typing_context: Any, source: Any, index: Any, count: Any) -> Any:
    """Return a line with `count` values of `source`, and zeros after them. It reads a whole line."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        counts = broadcast_value(builder, arguments[2], LINE_SIZE)
        is_kept = builder.icmp_signed("<", counts.type(list(range(LINE_SIZE))), counts)
        values = builder.load(_get_address(context, builder, source, arguments, LINE_SIZE), align=4)
        return builder.select(is_kept, values, _FLOATS(None))

    return _LINE(source, types.int64, types.int32), generate_code


@compile_intrinsic
def take_line(typing_context: Any, source: Any, index: Any) -> Any:
    """Return a line of `source`, and zero it there."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = _get_address(context, builder, source, arguments, LINE_SIZE)
        values = builder.load(address, align=4)
        builder.store(_FLOATS(None), address, align=4)
        return values

    return _LINE(source, types.int64), generate_code


@compile_intrinsic
def add_line(typing_context: Any, target: Any, index: Any, line: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = _get_address(context, builder, target, arguments, LINE_SIZE)
        builder.store(builder.fadd(builder.load(address, align=4), arguments[2]), address, align=4)

    return types.void(target, types.int64, _LINE), generate_code


@compile_intrinsic
def add_to_doubles(typing_context: Any, target: Any, target_index: Any, source: Any, source_index: Any) -> Any:
    """Add LANE_COUNT values of the float32 or float64 `source` to the float64 `target`."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address = _get_address(context, builder, target, arguments, LANE_COUNT)
        addends = builder.load(_get_address(context, builder, source, arguments[2:], LANE_COUNT), align=4)
        sums = builder.fadd(builder.load(address, align=8), builder.fpext(addends, address.type.pointee))
        builder.store(sums, address, align=8)

    return types.void(target, types.int64, source, types.int64), generate_code
