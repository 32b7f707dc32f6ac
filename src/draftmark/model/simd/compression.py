"""Copies the items that a bit mask selects. Where many are selected, this is several times faster than a gather."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.simd.bits import WORD_BITS
from draftmark.model.simd.lanes import compile_intrinsic

_LANE_COUNT = 16


@compile_intrinsic
def append_selected(typing_context: Any, source: Any, first: Any, mask: Any, target: Any, count: Any) -> Any:
    """Write `source[first + bit]` for each set bit of `mask` to `target`, from `count` on. Return the new count.

    Items have 32 bits. It reads WORD_BITS of them, and overwrites up to _LANE_COUNT past the new count.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        items, flags = ir.VectorType(ir.IntType(32), _LANE_COUNT), ir.VectorType(ir.IntType(1), _LANE_COUNT)
        name, function_type = (
            f"llvm.experimental.vector.compress.v{_LANE_COUNT}i32",
            ir.FunctionType(items, [items, flags, items]),
        )
        compress = cgutils.get_or_insert_function(builder.module, function_type, name)
        inputs, outputs = (context.make_array(signature.args[i])(context, builder, arguments[i]).data for i in (0, 3))
        integer, position = ir.IntType(64), arguments[4]
        for shift in range(0, WORD_BITS, _LANE_COUNT):
            bits = builder.trunc(builder.lshr(arguments[2], integer(shift)), ir.IntType(_LANE_COUNT))
            address = builder.gep(inputs, [builder.add(arguments[1], integer(shift))])
            vector = builder.load(builder.bitcast(address, items.as_pointer()), align=4)
            selected = builder.call(compress, [vector, builder.bitcast(bits, flags), vector])
            builder.store(selected, builder.bitcast(builder.gep(outputs, [position]), items.as_pointer()), align=4)
            position = builder.add(position, builder.ctpop(builder.zext(bits, integer)))
        return position

    return types.int64(source, types.int64, types.int64, target, types.int64), generate_code
