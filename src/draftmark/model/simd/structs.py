"""Passes named tuples to kernels by pointer.

numba passes a tuple by value, as seven or more scalars per array. For a tuple of dozens of arrays, that dominates both
the call from Python and the compilation of every function that takes it.
"""

import functools
import operator
import struct
from typing import Any

import numpy as np
from numba import from_dtype, types
from numba.core import cgutils
from numba.core.typing.templates import AttributeTemplate
from numba.extending import (
    NativeValue,
    infer_getattr,
    lower_getattr_generic,
    lower_setattr_generic,
    models,
    overload,
    register_model,
    unbox,
)

from draftmark.model.simd.lanes import compile_intrinsic


class StructPointer(types.Type):
    """The address of a named tuple, whose fields are its attributes. `pointer[index]` is pointer arithmetic."""

    def __init__(self, tuple_type: Any) -> None:
        self.tuple_type = tuple_type
        super().__init__(f"{tuple_type}*")

    @property
    def mangling_args(self) -> tuple[str, tuple]:
        return f"{self.tuple_type.instance_class.__name__}Pointer", ()


class PackedStructs:
    """Named tuples of one type in numba's memory layout. A kernel receives a StructPointer to the first.

    A field is an int, a float, a contiguous array, a tuple of fields, or a nonempty list of named tuples.
    """

    def __init__(self, items: list[Any]) -> None:
        self._owners: list[object] = []
        words: list[int] = []
        (tuple_type,) = {self._append_value(item, words) for item in items}
        self._words = np.array(words, np.int64)
        self.address, self._numba_type_ = self._words.ctypes.data, _create_type(StructPointer, tuple_type)

    def _append_value(self, value: Any, words: list[int]) -> Any:
        """Append `value` to the 64-bit `words`, and return its numba type."""
        if isinstance(value, np.ndarray):
            assert value.flags.c_contiguous
            self._owners.append(value)
            words += 0, 0, value.size, value.itemsize, value.ctypes.data, *value.shape, *value.strides
            return _create_array_type(value.dtype, value.ndim)
        if isinstance(value, tuple):
            field_types = tuple(self._append_value(field, words) for field in value)
            return _create_type(types.BaseTuple.from_types, field_types, type(value))
        if isinstance(value, list):
            self._owners.append(items := PackedStructs(value))
            words.append(items.address)
            return items._numba_type_
        is_float = isinstance(value, float | np.floating)
        words += struct.unpack("q", struct.pack("d" if is_float else "q", value))
        return types.float64 if is_float else types.int64


@functools.cache
def _create_type(constructor: Any, *arguments: Any) -> Any:
    return constructor(*arguments)


@functools.cache
def _create_array_type(dtype: np.dtype, dimension_count: int) -> Any:
    return types.Array(from_dtype(dtype), dimension_count, "C", readonly=True)


@compile_intrinsic
def borrow_struct(typing_context: Any, value: Any) -> Any:
    """Return a pointer to a copy of the named tuple on the stack. Call `keep_alive(value)` after its last use."""

    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.bitcast(cgutils.alloca_once_value(builder, arguments[0]), cgutils.voidptr_t)

    return StructPointer(value)(value), generate_code


@compile_intrinsic
def keep_alive(typing_context: Any, value: Any) -> Any:
    """Do nothing. numba frees the arrays in `value` after its last use."""
    return types.void(value), lambda *_: None


@register_model(StructPointer)
class _StructPointerModel(models.PrimitiveModel):
    def __init__(self, manager: Any, pointer_type: StructPointer) -> None:
        super().__init__(manager, pointer_type, cgutils.voidptr_t)


@unbox(StructPointer)
def _unbox_pointer(pointer_type: StructPointer, packed: Any, unboxer: Any) -> Any:
    address = unboxer.pyapi.object_getattr_string(packed, "address")
    pointer = unboxer.pyapi.long_as_voidptr(address)
    unboxer.pyapi.decref(address)
    return NativeValue(pointer)


@infer_getattr
class _FieldTemplate(AttributeTemplate):
    key = StructPointer

    def generic_resolve(self, pointer_type: StructPointer, name: str) -> Any:  # type: ignore[override]
        field_type = dict(zip(pointer_type.tuple_type.fields, pointer_type.tuple_type, strict=True)).get(name)
        return StructPointer(field_type) if isinstance(field_type, types.BaseNamedTuple) else field_type


def _cast_pointer(context: Any, builder: Any, pointer_type: StructPointer, pointer: Any) -> Any:
    return builder.bitcast(pointer, context.get_value_type(pointer_type.tuple_type).as_pointer())


@lower_getattr_generic(StructPointer)
def _load_field(context: Any, builder: Any, pointer_type: StructPointer, pointer: Any, name: str) -> Any:
    index = pointer_type.tuple_type.fields.index(name)
    field_type = pointer_type.tuple_type[index]
    address = cgutils.gep_inbounds(builder, _cast_pointer(context, builder, pointer_type, pointer), 0, index)
    if isinstance(field_type, types.BaseNamedTuple):
        return builder.bitcast(address, cgutils.voidptr_t)
    if not isinstance(field_type, types.Array):
        return builder.load(address)
    array = context.make_array(field_type)(context, builder, builder.load(address))
    array.meminfo, array.parent = array.meminfo.type(None), array.parent.type(None)  # It counts no references.
    return array._getvalue()


@lower_setattr_generic(StructPointer)
def _store_field(context: Any, builder: Any, signature: Any, arguments: Any, name: str) -> None:
    (pointer_type, value_type), (pointer, value) = signature.args, arguments
    index = pointer_type.tuple_type.fields.index(name)
    address = cgutils.gep_inbounds(builder, _cast_pointer(context, builder, pointer_type, pointer), 0, index)
    builder.store(context.cast(builder, value, value_type, pointer_type.tuple_type[index]), address)


@compile_intrinsic
def _advance_pointer(typing_context: Any, pointer: Any, index: Any) -> Any:
    def generate_code(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        address = builder.gep(_cast_pointer(context, builder, pointer, arguments[0]), [arguments[1]])
        return builder.bitcast(address, cgutils.voidptr_t)

    return pointer(pointer, types.int64), generate_code


@overload(operator.getitem, jit_options={"forceinline": True})
def _overload_getitem(pointer: Any, index: Any) -> Any:
    def get_item(pointer: Any, index: Any) -> Any:
        return _advance_pointer(pointer, index)

    return get_item if isinstance(pointer, StructPointer) else None
