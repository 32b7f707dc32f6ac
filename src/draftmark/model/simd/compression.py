"""Copies the items that a bit mask selects. Where many are selected, this is several times faster than a gather."""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from draftmark.model.simd.bits import WORD_BITS
from draftmark.model.simd.lanes import compile_intrinsic
from draftmark.model.simd.point_vectors import BIT_OFFSETS


def _compress_vector(builder: Any, vector: Any, bits: Any) -> Any:
    flags = builder.bitcast(bits, ir.VectorType(ir.IntType(1), vector.type.count))
    function_type = ir.FunctionType(vector.type, [vector.type, flags.type, vector.type])
    name = f"llvm.experimental.vector.compress.v{vector.type.count}i32"
    return builder.call(cgutils.get_or_insert_function(builder.module, function_type, name), [vector, flags, vector])


def _permute_vector(context: Any, builder: Any, vector: Any, bits: Any) -> Any:
    """As `_compress_vector`, which with only AVX2 would move each of the eight lanes separately."""
    table = context.insert_const_bytes(builder.module, BIT_OFFSETS.tobytes(), "bit_offsets")
    address = builder.gep(builder.bitcast(table, vector.type.as_pointer()), [builder.zext(bits, ir.IntType(64))])
    function_type = ir.FunctionType(vector.type, [vector.type] * 2)
    permute = cgutils.get_or_insert_function(builder.module, function_type, "llvm.x86.avx2.permd")
    return builder.call(permute, [vector, builder.load(address, align=1)])


@compile_intrinsic
def append_selected(typing_context: Any, source: Any, first: Any, mask: Any, target: Any, count: Any) -> Any:
    """Write `source[first + bit]` for each set bit of `mask` to `target`, from `count` on. Return the new count.

    Items have 32 bits. It reads WORD_BITS of them, and overwrites up to 16 past the new count.
    """

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        features = context.codegen().magic_tuple()[2].split(",")
        has_only_avx2 = "+avx2" in features and "+avx512f" not in features
        items = ir.VectorType(ir.IntType(32), 8 if has_only_avx2 else 16)
        inputs, outputs = (context.make_array(signature.args[i])(context, builder, arguments[i]).data for i in (0, 3))
        integer, position = ir.IntType(64), arguments[4]
        for shift in range(0, WORD_BITS, items.count):
            bits = builder.trunc(builder.lshr(arguments[2], integer(shift)), ir.IntType(items.count))
            address = builder.gep(inputs, [builder.add(arguments[1], integer(shift))])
            vector = builder.load(builder.bitcast(address, items.as_pointer()), align=4)
            if has_only_avx2:
                selected = _permute_vector(context, builder, vector, bits)
            else:
                selected = _compress_vector(builder, vector, bits)
            builder.store(selected, builder.bitcast(builder.gep(outputs, [position]), items.as_pointer()), align=4)
            position = builder.add(position, builder.ctpop(builder.zext(bits, integer)))
        return position

    return types.int64(source, types.int64, types.int64, target, types.int64), generate_code
