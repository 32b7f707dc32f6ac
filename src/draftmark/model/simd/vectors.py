"""A numba type of LANE_COUNT float64 values, with which a kernel's scalar formulas evaluate that many items at once.

A vector supports + - * /, `** 2`, abs, min, max and math.sqrt, also with numbers, which stand for equal lanes. A
comparison gives 1 or 0 in each lane. A condition that differs between lanes needs `select_values` in place of `if`.
"""

import math
import operator
from collections.abc import Callable
from functools import reduce
from typing import Any

import numba
import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.core.datamodel.models import RecordModel
from numba.core.typeconv import Conversion
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, lower_cast, models, register_model

from draftmark.model.simd.lanes import LANE_COUNT, WITHOUT_WRAPPERS, broadcast_value, compile_inline, compile_intrinsic

Vector = Any

DOUBLES = ir.VectorType(ir.DoubleType(), LANE_COUNT)
VECTOR_BYTES = 8 * LANE_COUNT
_SCALAR_TYPES = types.Float, types.Integer, types.Boolean


class _VectorType(types.Type):
    bitwidth = 8 * VECTOR_BYTES

    def can_convert_from(self, typing_context: Any, other: Any) -> Any:
        return Conversion.safe if isinstance(other, _SCALAR_TYPES) else None

    def unify(self, typing_context: Any, other: Any) -> Any:
        return self if isinstance(other, _SCALAR_TYPES) else None


VECTOR = _VectorType("Vector")


@register_model(_VectorType)
class _VectorModel(models.PrimitiveModel):
    def __init__(self, manager: Any, vector_type: _VectorType) -> None:
        super().__init__(manager, vector_type, DOUBLES)


def _broadcast_scalar(context: Any, builder: Any, source_type: Any, target_type: Any, value: Any) -> Any:
    return broadcast_value(builder, context.cast(builder, value, source_type, types.float64), LANE_COUNT)


for _scalar_type in (*_SCALAR_TYPES, types.IntegerLiteral, types.BooleanLiteral):
    lower_cast(_scalar_type, _VectorType)(_broadcast_scalar)


def _define_function(function: Any, generate_code: Callable[..., Any]) -> None:
    """Define `function` for vectors. `generate_code` takes an LLVM builder and the arguments."""

    @infer_global(function)
    class Template(AbstractTemplate):
        def generic(self, arguments: tuple, keywords: dict) -> Any:
            if VECTOR in arguments and all(isinstance(each, (_VectorType, *_SCALAR_TYPES)) for each in arguments):
                return VECTOR(*[VECTOR] * len(arguments))
            return None

    for count in (1, 2, 3):
        lower_builtin(function, *[VECTOR] * count)(lambda _, builder, __, values: generate_code(builder, *values))


def _define_unary_function(function: Any, name: str) -> None:
    def generate_code(builder: Any, value: Any) -> Any:
        function_type, full_name = ir.FunctionType(DOUBLES, [DOUBLES]), f"llvm.{name}.v{LANE_COUNT}f64"
        return builder.call(cgutils.get_or_insert_function(builder.module, function_type, full_name), [value])

    _define_function(function, generate_code)


def _define_comparison(function: Any, symbol: str) -> None:
    _define_function(function, lambda builder, *pair: builder.uitofp(builder.fcmp_ordered(symbol, *pair), DOUBLES))


def _define_extreme(function: Any, symbol: str) -> None:
    def generate_code(builder: Any, *values: Any) -> Any:
        return reduce(lambda best, new: builder.select(builder.fcmp_ordered(symbol, new, best), new, best), values)

    _define_function(function, generate_code)


for _name, _instruction in {"add": "fadd", "sub": "fsub", "mul": "fmul", "truediv": "fdiv"}.items():
    for _prefix in ("", "i"):
        _define_function(getattr(operator, _prefix + _name), getattr(ir.IRBuilder, _instruction))
for _name, _symbol in {"lt": "<", "le": "<=", "eq": "==", "ge": ">=", "gt": ">"}.items():
    _define_comparison(getattr(operator, _name), _symbol)
_define_unary_function(abs, "fabs")
_define_unary_function(math.sqrt, "sqrt")
_define_extreme(min, "<")
_define_extreme(max, ">")


@infer_global(operator.pow)
class _SquareTemplate(AbstractTemplate):
    prefer_literal = True

    def generic(self, arguments: tuple, keywords: dict) -> Any:
        return VECTOR(*arguments) if arguments == (VECTOR, types.literal(2)) else None


lower_builtin(operator.pow, VECTOR, types.Integer)(lambda _, builder, __, values: builder.fmul(values[0], values[0]))


@compile_intrinsic
def select_values(typing_context: Any, condition: Any, if_true: Any, if_false: Any) -> Any:
    """Return `if_true if condition else if_false`, in each lane if one of them is a vector."""
    result = VECTOR if VECTOR in (condition, if_true, if_false) else types.float64

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.select(builder.fcmp_unordered("!=", arguments[0], arguments[0].type(None)), *arguments[1:])

    return result(result, result, result), generate_code


@compile_intrinsic
def convert_like(typing_context: Any, value: Any, template: Any) -> Any:
    """Return the number `value` as a vector if `template` is one, so that both fit one tuple."""
    result = VECTOR if template == VECTOR else types.float64
    return result(result, template), lambda context, builder, signature, arguments: arguments[0]


@compile_inline
def widen_value(value: Any) -> Any:
    """Return a number as a float64, and a vector unchanged."""
    return convert_like(value, value)


@compile_intrinsic
def is_any_set(typing_context: Any, value: Any) -> Any:
    """Return whether a number, or any lane of a vector, is not 0."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        if value != VECTOR:
            return context.is_true(builder, value, arguments[0])
        bits = builder.bitcast(builder.fcmp_unordered("!=", arguments[0], DOUBLES(None)), ir.IntType(LANE_COUNT))
        return builder.icmp_unsigned("!=", bits, bits.type(0))

    return types.boolean(value), generate_code


class _VectorRecord(types.Record):
    @property
    def dtype(self) -> np.dtype:
        """NumPy has no vectors, and numba needs only the size."""
        return np.dtype((np.void, self.size))


register_model(_VectorRecord)(RecordModel)


def vectorize_type(item_type: Any) -> Any:
    """Return the type with a vector in place of each float64."""
    if isinstance(item_type, types.NestedArray):
        return types.NestedArray(VECTOR, item_type.shape)
    if isinstance(item_type, types.Record):
        fields: list[Any] = [
            (name, {"type": vectorize_type(field.type), "offset": field.offset * LANE_COUNT})
            for name, field in item_type.fields.items()
        ]
        return _VectorRecord(fields, item_type.size * LANE_COUNT, False)
    assert item_type == types.float64
    return VECTOR


@compile_intrinsic
def _view_vectors(typing_context: Any, memory: Any, template: Any) -> Any:
    view_type = types.Array(vectorize_type(template.dtype), template.ndim, "C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        owner, source = (context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 1))
        view, integer = context.make_array(view_type)(context, builder), ir.IntType(64)
        address = builder.add(builder.ptrtoint(owner.data, integer), integer(VECTOR_BYTES - 1))
        data = builder.inttoptr(builder.and_(address, integer(-VECTOR_BYTES)), view.data.type)
        strides = [builder.mul(each, integer(LANE_COUNT)) for each in cgutils.unpack_tuple(builder, source.strides)]
        context.populate_array(
            view, data=data, shape=source.shape, strides=strides, itemsize=strides[-1], meminfo=owner.meminfo
        )
        context.nrt.incref(builder, memory, arguments[0])
        return view._getvalue()

    return view_type(memory, template), generate_code


@numba.njit(**WITHOUT_WRAPPERS)
def allocate_vectors(template: np.ndarray) -> np.ndarray:
    """Return zeros like the contiguous `template`, with a vector for each float64, also in the fields of records."""
    return _view_vectors(np.zeros((len(_view_doubles(template)) + 1) * LANE_COUNT), template)


@numba.njit(**WITHOUT_WRAPPERS)
def allocate_uninitialized_vectors(template: np.ndarray) -> np.ndarray:
    return _view_vectors(np.empty((len(_view_doubles(template)) + 1) * LANE_COUNT), template)


@compile_intrinsic
def _view_doubles(typing_context: Any, array: Any) -> Any:
    """View a contiguous array of float64, of records of them or of vectors as flat float64."""
    view_type = types.Array(types.float64, 1, "C")

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        source, view = context.make_array(array)(context, builder, arguments[0]), context.make_array(view_type)
        item_size, result = context.get_constant(types.intp, 8), view(context, builder)
        size = builder.mul(source.nitems, item_size.type(context.get_abi_sizeof(source.data.type.pointee) // 8))
        data = builder.bitcast(source.data, ir.DoubleType().as_pointer())
        context.populate_array(result, data=data, shape=[size], strides=[item_size], itemsize=item_size, meminfo=None)
        return result._getvalue()

    return view_type(array), generate_code


@compile_intrinsic
def _copy_strided(typing_context: Any, source: Any, target: Any, strides: Any, count: Any) -> Any:
    """Copy `count` doubles. `strides` are those of both arrays."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        arrays = [context.make_array(signature.args[i])(context, builder, arguments[i]) for i in (0, 1)]
        with cgutils.for_range(builder, arguments[3]) as loop:
            steps = zip(arrays, cgutils.unpack_tuple(builder, arguments[2]), strict=True)
            addresses = [builder.gep(array.data, [builder.mul(loop.index, stride)]) for array, stride in steps]
            # An atomic store is a plain one that LLVM does not turn into a scatter, which is several times slower.
            builder.store_atomic(builder.load(addresses[0]), addresses[1], "unordered", 8)

    return types.void(source, target, types.UniTuple(types.int64, 2), types.int64), generate_code


@compile_inline
def write_lane(values: np.ndarray, lane: int, vectors: np.ndarray) -> None:
    """Copy the float64 fields of the contiguous `values` to one lane of as many `vectors`."""
    source = _view_doubles(values)
    _copy_strided(source, _view_doubles(vectors)[lane:], (1, LANE_COUNT), len(source))


@compile_inline
def read_lane(vectors: np.ndarray, lane: int, values: np.ndarray) -> None:
    """The reverse of `write_lane`."""
    target = _view_doubles(values)
    _copy_strided(_view_doubles(vectors)[lane:], target, (LANE_COUNT, 1), len(target))
