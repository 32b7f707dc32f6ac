"""Spans: unchecked views of C-contiguous arrays, for kernels.

Numba's arrays test every signed index for wraparound and clamp every slice, which costs more than the arithmetic in
short loops. A span is a pointer and a shape. It supports len(), non-negative integer indices, and slices of the first
axis without a step. It does not own its memory, so it must come from an argument of the kernel.
"""

import math
import operator
from typing import Any, cast

import numpy as np
from llvmlite import ir
from numba import from_dtype, types
from numba.core import cgutils
from numba.core.typing.templates import AbstractTemplate, infer_global
from numba.extending import lower_builtin, models, register_model

from draftmark.model.jit import compile_intrinsic, emit_prefetch
from draftmark.model.vectors import LANE_COUNT, VECTOR_TYPE

_VECTOR_DTYPE = np.dtype([("lanes", np.float64, LANE_COUNT)])


class SpanType(types.Type):
    def __init__(self, dtype: Any, ndim: int) -> None:
        self.dtype, self.ndim = dtype, ndim
        super().__init__(f"span({dtype}, {ndim}d)")


@register_model(SpanType)
class _SpanModel(models.StructModel):
    def __init__(self, manager: Any, span_type: SpanType) -> None:
        shape_type = types.UniTuple(types.intp, span_type.ndim)
        super().__init__(manager, span_type, [("data", types.CPointer(span_type.dtype)), ("shape", shape_type)])


def _get_item_type(span_type: SpanType, index_type: Any) -> Any:
    if index_type == types.slice2_type or isinstance(index_type, types.SliceLiteral):
        return span_type
    index_types: Any = index_type if isinstance(index_type, types.BaseTuple) else [index_type]
    if not all(isinstance(each, types.Integer) for each in index_types):
        return None
    ndim = span_type.ndim - len(index_types)
    return SpanType(span_type.dtype, ndim) if ndim else span_type.dtype


@infer_global(len)
class _LengthTemplate(AbstractTemplate):
    def generic(self, arguments: Any, keywords: Any) -> Any:
        return types.intp(*arguments) if isinstance(arguments[0], SpanType) else None


@infer_global(operator.getitem)
class _GetItemTemplate(AbstractTemplate):
    def generic(self, arguments: Any, keywords: Any) -> Any:
        item_type = _get_item_type(*arguments) if isinstance(arguments[0], SpanType) else None
        return None if item_type is None else item_type(*arguments)


@infer_global(operator.setitem)
class _SetItemTemplate(AbstractTemplate):
    def generic(self, arguments: Any, keywords: Any) -> Any:
        span_type, index_type, _ = arguments
        if isinstance(span_type, SpanType) and _get_item_type(span_type, index_type) == span_type.dtype:
            return types.void(span_type, index_type, span_type.dtype)
        return None


def pack_span(context: Any, builder: Any, span_type: SpanType, data: Any, shape: list[Any]) -> Any:
    span = context.get_value_type(span_type)(ir.Undefined)
    span = builder.insert_value(span, builder.bitcast(data, span.type.elements[0]), 0)
    return builder.insert_value(span, cgutils.pack_array(builder, shape), 1)


def unpack_span(builder: Any, span: Any) -> tuple[Any, list[Any]]:
    return builder.extract_value(span, 0), cgutils.unpack_tuple(builder, builder.extract_value(span, 1))


def _locate_item(context: Any, builder: Any, span: Any, index_type: Any, index: Any) -> tuple[Any, list[Any]]:
    """Return the pointer and the shape of span[index]."""
    data, shape = unpack_span(builder, span)
    if isinstance(index_type, types.SliceType):
        start, stop = builder.extract_value(index, 0), builder.extract_value(index, 1)
        stop = builder.select(builder.icmp_signed("<", stop, shape[0]), stop, shape[0])
        indices, item_shape = [start], [builder.sub(stop, start), *shape[1:]]
    else:
        is_tuple = isinstance(index_type, types.BaseTuple)
        pairs = (
            zip(cgutils.unpack_tuple(builder, index), index_type, strict=True) if is_tuple else [(index, index_type)]
        )
        indices = [context.cast(builder, value, value_type, types.intp) for value, value_type in pairs]
        item_shape = shape[len(indices) :]
    offset = indices[0]
    for axis in range(1, len(shape)):
        offset = builder.mul(offset, shape[axis])
        offset = builder.add(offset, indices[axis]) if axis < len(indices) else offset
    return builder.gep(data, [offset], inbounds=True), item_shape


@lower_builtin(len, SpanType)
def _lower_length(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    return unpack_span(builder, arguments[0])[1][0]


@lower_builtin(operator.getitem, SpanType, types.Any)
def _lower_get_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer, shape = _locate_item(context, builder, arguments[0], signature.args[1], arguments[1])
    if shape:
        return pack_span(context, builder, signature.return_type, pointer, shape)
    return context.unpack_value(builder, signature.return_type, pointer)


@lower_builtin(operator.setitem, SpanType, types.Any, types.Any)
def _lower_set_item(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
    pointer, _ = _locate_item(context, builder, arguments[0], signature.args[1], arguments[1])
    context.pack_value(builder, signature.args[2], arguments[2], pointer)
    return context.get_dummy_value()


def allocate_vectors(*shape: int) -> np.ndarray:
    """Return an uninitialized array that convert_to_spans turns into a span of vectors."""
    size_bytes = math.prod(shape) * _VECTOR_DTYPE.itemsize
    buffer = np.empty(size_bytes + _VECTOR_DTYPE.itemsize, np.uint8)
    return np.ndarray(shape, _VECTOR_DTYPE, buffer, -buffer.ctypes.data % _VECTOR_DTYPE.itemsize)


def get_span_type(value_type: Any) -> Any:
    """Return the type that convert_to_spans gives a value of `value_type`."""
    if isinstance(value_type, types.Array):
        if value_type.layout != "C":
            raise TypeError(f"a span needs a C-contiguous array, got {value_type}")
        is_vector = value_type.dtype == from_dtype(_VECTOR_DTYPE)
        return SpanType(VECTOR_TYPE if is_vector else value_type.dtype, value_type.ndim)
    if isinstance(value_type, types.BaseTuple):
        member_types = [get_span_type(each) for each in cast(Any, value_type)]
        return types.BaseTuple.from_types(member_types, getattr(value_type, "instance_class", None))
    return value_type


def _convert_value(context: Any, builder: Any, value_type: Any, value: Any) -> Any:
    if isinstance(value_type, types.Array):
        array = context.make_array(value_type)(context, builder, value)
        shape = cgutils.unpack_tuple(builder, array.shape)
        return pack_span(context, builder, get_span_type(value_type), array.data, shape)
    if isinstance(value_type, types.BaseTuple):
        pairs = enumerate(cgutils.unpack_tuple(builder, value))
        members = [_convert_value(context, builder, cast(Any, value_type)[index], member) for index, member in pairs]
        return context.make_tuple(builder, get_span_type(value_type), members)
    return value


@compile_intrinsic
def convert_to_spans(typing_context: Any, value: Any) -> Any:
    """Return `value` with every array, also within nested tuples, replaced by its span."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return _convert_value(context, builder, value, arguments[0])

    return get_span_type(value)(value), generate_code


@compile_intrinsic
def cast_span(typing_context: Any, span: Any, start: Any, dtype: Any, length: Any) -> Any:
    """Return the `length` values of `dtype` that begin at span[start]."""
    result_type = SpanType(dtype.instance_type, 1)

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        pointer, _ = _locate_item(context, builder, arguments[0], types.intp, arguments[1])
        return pack_span(context, builder, result_type, pointer, [arguments[3]])

    return result_type(span, types.intp, dtype, types.intp), generate_code


@compile_intrinsic
def prefetch_item(typing_context: Any, span: Any, index: Any) -> Any:
    """Start loading the cache line at the start of span[index]."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer, _ = _locate_item(context, builder, arguments[0], types.intp, arguments[1])
        emit_prefetch(builder, pointer)

    return types.void(span, types.intp), generate_code
