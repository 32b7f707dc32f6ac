"""SIMD vectors for kernels: LANE_COUNT float64 values, or a mask of as many booleans.

Arithmetic, comparisons, abs(), min(), max(), math.sqrt() and math.floor() work per lane and broadcast a number. Masks
combine with &, | and ~, and count as 0 or 1 in arithmetic. Like Python's, min() and max() ignore a NaN in their second
argument. LLVM splits a vector over the registers that the CPU has.
"""

import math
import operator
from collections.abc import Callable
from typing import Any, TypeAlias

from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, lower_cast, models, register_model

from draftmark.model.jit import compile_intrinsic, emit_llvm_call

LANE_COUNT = 8
# The low bits of this number plus an integer of either sign are that integer.
INTEGER_BIAS, INTEGER_BIAS_BITS = 1.5 * 2**52, 0x4338 << 48

Vector: TypeAlias = Any
Mask: TypeAlias = Any
Words: TypeAlias = Any  # 64 bits per lane, which only unpack_bits reads.


class VectorType(types.Type):
    def __init__(self, element_type: Any) -> None:
        self.llvm_type = ir.VectorType(element_type, LANE_COUNT)
        super().__init__(f"vector({element_type})")


@register_model(VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector_type: VectorType) -> None:
        super().__init__(manager, vector_type, vector_type.llvm_type)


VECTOR_TYPE, MASK_TYPE, WORDS_TYPE = map(VectorType, (ir.DoubleType(), ir.IntType(1), ir.IntType(64)))


def emit_broadcast(builder: Any, value: Any) -> Any:
    vector = builder.insert_element(ir.VectorType(value.type, LANE_COUNT)(None), value, ir.IntType(32)(0))
    return builder.shuffle_vector(vector, vector, ir.VectorType(ir.IntType(32), LANE_COUNT)(None))


@lower_cast(types.Number, VectorType)
@lower_cast(types.Boolean, VectorType)
def _cast_scalar(context: Any, builder: Any, source: Any, target: VectorType, value: Any) -> Any:
    element_type = types.boolean if target == MASK_TYPE else types.float64
    return emit_broadcast(builder, context.cast(builder, value, source, element_type))


@lower_cast(VectorType, VectorType)
def _cast_mask(context: Any, builder: Any, source: VectorType, target: VectorType, value: Any) -> Any:
    if (source, target) != (MASK_TYPE, VECTOR_TYPE):
        raise TypeError(f"cannot cast {source} to {target}")
    return builder.select(value, emit_broadcast(builder, ir.DoubleType()(1)), target.llvm_type(None))


def _define_operation(functions: list[Any], signature: Any, emit_code: Callable[..., Any]) -> None:
    """Let each of `functions` take `signature` whenever one of its arguments is a vector or a mask."""

    def select_signature(self: Any, arguments: Any, keywords: Any) -> Any:
        return signature if any(isinstance(each, VectorType) for each in arguments) else None

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_code(builder, *arguments)

    for function in functions:
        infer_global(function)(type("VectorTemplate", (AbstractTemplate,), {"generic": select_signature}))
        lower_builtin(function, *[VectorType] * len(signature.args))(generate_code)


def _create_call_emitter(name: str) -> Callable[..., Any]:
    return lambda builder, value: emit_llvm_call(builder, f"llvm.{name}.v{LANE_COUNT}f64", value.type, value)


def _create_comparison_emitter(symbol: str) -> Callable[..., Any]:
    return lambda builder, left, right: builder.fcmp_ordered(symbol, left, right)


def _create_extremum_emitter(symbol: str) -> Callable[..., Any]:
    return lambda builder, left, right: builder.select(builder.fcmp_ordered(symbol, right, left), right, left)


def _define_operations() -> None:
    unary, binary = VECTOR_TYPE(VECTOR_TYPE), VECTOR_TYPE(VECTOR_TYPE, VECTOR_TYPE)
    _define_operation([operator.add, operator.iadd], binary, ir.IRBuilder.fadd)
    _define_operation([operator.sub, operator.isub], binary, ir.IRBuilder.fsub)
    _define_operation([operator.mul, operator.imul], binary, ir.IRBuilder.fmul)
    _define_operation([operator.truediv, operator.itruediv], binary, ir.IRBuilder.fdiv)
    _define_operation([min], binary, _create_extremum_emitter("<"))
    _define_operation([max], binary, _create_extremum_emitter(">"))
    _define_operation([operator.neg], unary, ir.IRBuilder.fneg)
    for function, name in ((abs, "fabs"), (math.sqrt, "sqrt"), (math.floor, "floor"), (math.ceil, "ceil")):
        _define_operation([function], unary, _create_call_emitter(name))
    for name, symbol in (("lt", "<"), ("le", "<="), ("gt", ">"), ("ge", ">="), ("eq", "==")):
        signature = MASK_TYPE(VECTOR_TYPE, VECTOR_TYPE)
        _define_operation([getattr(operator, name)], signature, _create_comparison_emitter(symbol))
    _define_operation([math.isnan], MASK_TYPE(VECTOR_TYPE), lambda builder, x: builder.fcmp_unordered("uno", x, x))
    _define_operation([operator.and_, operator.iand], MASK_TYPE(MASK_TYPE, MASK_TYPE), ir.IRBuilder.and_)
    _define_operation([operator.or_, operator.ior], MASK_TYPE(MASK_TYPE, MASK_TYPE), ir.IRBuilder.or_)
    _define_operation([operator.invert], MASK_TYPE(MASK_TYPE), ir.IRBuilder.not_)


_define_operations()


@compile_intrinsic
def broadcast_value(typing_context: Any, value: Any) -> Any:
    """Return the vector of a number, or the mask of a boolean."""
    result_type = MASK_TYPE if isinstance(value, types.Boolean) else VECTOR_TYPE
    return result_type(result_type), lambda context, builder, signature, arguments: arguments[0]


@compile_intrinsic
def select_value(typing_context: Any, condition: Any, if_true: Any, if_false: Any) -> Any:
    """Choose per lane between two vectors or numbers, or two tuples of vectors. A boolean chooses between numbers."""
    is_tuple = isinstance(if_true, types.BaseTuple)
    result_type = if_true if is_tuple else VECTOR_TYPE if condition == MASK_TYPE else types.float64

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if not is_tuple:
            return builder.select(*arguments)
        pairs = zip(*(cgutils.unpack_tuple(builder, each) for each in arguments[1:]), strict=True)
        return context.make_tuple(builder, result_type, [builder.select(arguments[0], *pair) for pair in pairs])

    return result_type(condition, result_type, result_type), generate_code


def _emit_bits(builder: Any, mask: Any) -> Any:
    return builder.zext(builder.bitcast(mask, ir.IntType(LANE_COUNT)), ir.IntType(64))


@compile_intrinsic
def has_any_lane(typing_context: Any, mask: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return cgutils.is_not_null(builder, _emit_bits(builder, arguments[0]))

    return types.boolean(MASK_TYPE), generate_code


@compile_intrinsic
def pack_mask(typing_context: Any, mask: Any) -> Any:
    """Return an integer whose bit i is lane i of `mask`."""
    return types.int64(MASK_TYPE), lambda context, builder, signature, arguments: _emit_bits(builder, arguments[0])


@compile_intrinsic
def find_first_lane(typing_context: Any, mask: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.cttz(_emit_bits(builder, arguments[0]), cgutils.false_bit)

    return types.int64(MASK_TYPE), generate_code


@compile_intrinsic
def find_maximum(typing_context: Any, vector: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        name = f"llvm.vector.reduce.fmax.v{LANE_COUNT}f64"
        return emit_llvm_call(builder, name, ir.DoubleType(), arguments[0])

    return types.float64(VECTOR_TYPE), generate_code


@compile_intrinsic
def unpack_bits(typing_context: Any, words: Any, first_bit: Any, bit_count: Any) -> Any:
    """Return the unsigned integers of `bit_count` bits, at most 32, from `first_bit` of each of `words` on."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        limit = builder.shl(ir.IntType(64)(1), arguments[2])
        values = builder.lshr(arguments[0], emit_broadcast(builder, arguments[1]))
        values = builder.and_(values, emit_broadcast(builder, builder.sub(limit, ir.IntType(64)(1))))
        # AVX2 cannot convert 64-bit integers. The fence keeps reassociation from moving the bias.
        values = builder.or_(values, emit_broadcast(builder, ir.IntType(64)(INTEGER_BIAS_BITS)))
        bias = emit_broadcast(builder, ir.DoubleType()(INTEGER_BIAS))
        values = builder.fsub(builder.bitcast(values, bias.type), bias)
        return emit_llvm_call(builder, f"llvm.arithmetic.fence.v{LANE_COUNT}f64", values.type, values)

    return VECTOR_TYPE(WORDS_TYPE, types.int64, types.int64), generate_code
