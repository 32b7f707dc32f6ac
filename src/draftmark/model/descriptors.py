"""Descriptors: nested tuples of arrays, packed once so that a kernel receives them as one pointer.

numba types and unboxes each array of an argument on every call, which takes longer than integrating one key.
"""

from typing import Any, cast

import numpy as np
from numba import typeof, types
from numba.core import cgutils
from numba.extending import NativeValue, models, register_model, unbox

from draftmark.model.jit import compile_intrinsic
from draftmark.model.spans import SpanType, get_span_type, pack_span


class _DescriptorType(types.Type):
    def __init__(self, value_type: Any) -> None:
        self.value_type = value_type
        super().__init__(f"descriptor({value_type})")


register_model(_DescriptorType)(models.OpaqueModel)


def _list_words(value: Any) -> list[int]:
    if isinstance(value, tuple):
        return [word for member in value for word in _list_words(member)]
    if isinstance(value, np.ndarray):
        return [value.ctypes.data, *value.shape]
    return [int(np.array(value).view(np.int64))]


class Descriptor:
    """Holds `value`: C-contiguous arrays, floats and integers in nested tuples."""

    def __init__(self, value: tuple) -> None:
        self.value = value
        self._words = np.array(_list_words(value), np.int64)
        self.address = self._words.ctypes.data
        self._numba_type_ = _DescriptorType(get_span_type(typeof(value)))


@unbox(_DescriptorType)
def _unbox_descriptor(descriptor_type: Any, descriptor: Any, context: Any) -> Any:
    address = context.pyapi.object_getattr_string(descriptor, "address")
    pointer = context.pyapi.long_as_voidptr(address)
    context.pyapi.decref(address)
    return NativeValue(pointer)


@compile_intrinsic
def load_descriptor(typing_context: Any, descriptor: Any) -> Any:
    """Return the value of a Descriptor, with spans for its arrays."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        words, word_count = builder.bitcast(arguments[0], cgutils.intp_t.as_pointer()), 0

        def load_value(value_type: Any) -> Any:
            nonlocal word_count
            if isinstance(value_type, types.BaseTuple):
                return context.make_tuple(builder, value_type, [load_value(each) for each in cast(Any, value_type)])
            if isinstance(value_type, SpanType):
                data = builder.inttoptr(load_value(types.intp), cgutils.voidptr_t)
                shape = [load_value(types.intp) for _ in range(value_type.ndim)]
                return pack_span(context, builder, value_type, data, shape)
            word_count += 1
            word = builder.load(builder.gep(words, [cgutils.intp_t(word_count - 1)]))
            return builder.bitcast(word, context.get_value_type(value_type))

        return load_value(descriptor.value_type)

    return descriptor.value_type(descriptor), generate_code
