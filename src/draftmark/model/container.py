"""The versioned byte format of model files and of the messages that build them.

Layout: magic, format version, the length and checksum of the index, a MessagePack index, and the arrays, each aligned
to 64 bytes so that a mapped file is used without copying. The index has the name, dtype and shape of each array, and a
header: any tree of annotated classes, in which a NumPy or Arrow array is stored as the names of its buffers.

Kernels trust the arrays' values, so every reader first verifies the file's digest or the message's checksum.
"""

import io
import math
import struct
from collections.abc import Mapping, Sequence
from functools import lru_cache, partial
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import pyarrow as pa
import xxhash

from draftmark.errors import DraftmarkError, ErrorCode

FORMAT_VERSION = 5
MAGIC = b"DMMF"
_PREFIX = struct.Struct("<4sIQQ")
_ALIGNMENT = 64
_COPY_BYTES = 1 << 20
_VALUE_TYPES = {
    pa.string(): "<i4",
    pa.int32(): "<i4",
    pa.int64(): "<i8",
    pa.timestamp("us"): "<i8",
    pa.float64(): "<f8",
}
_ARROW_TYPES = {str(arrow_type): arrow_type for arrow_type in _VALUE_TYPES}

Arrays = dict[str, np.ndarray]
_Shape = tuple[Annotated[int, msgspec.Meta(ge=0)], ...]
_ScalarType = Literal["|b1", "|i1", "|u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<u8", "<f2", "<f4", "<f8"]


class _ArrayEntry(msgspec.Struct, frozen=True, array_like=True):
    """An array, or a field of a record type."""

    name: str
    dtype: "_ScalarType | tuple[_ArrayEntry, ...]"
    shape: _Shape


class _Index(msgspec.Struct):
    header: msgspec.Raw
    arrays: list[_ArrayEntry]


def list_file_parts(header: Any, arrays: Mapping[str, np.ndarray] | None = None) -> list[bytes | memoryview]:
    """Return the consecutive parts of the file of `header`, of the arrays within it, and of the named `arrays`."""
    all_arrays = dict(arrays or {})
    encoded_header = msgspec.msgpack.encode(header, enc_hook=partial(_encode_value, all_arrays, {}))
    entries = [_ArrayEntry(name, _describe_dtype(array.dtype), array.shape) for name, array in all_arrays.items()]
    index = msgspec.msgpack.encode(_Index(msgspec.Raw(encoded_header), entries))
    parts: list[bytes | memoryview] = [
        _PREFIX.pack(MAGIC, FORMAT_VERSION, len(index), xxhash.xxh3_64_intdigest(index)) + index
    ]
    offset = len(parts[0])
    for array in all_arrays.values():
        parts += bytes(-offset % _ALIGNMENT), np.ascontiguousarray(array).reshape(-1).view(np.uint8).data
        offset += len(parts[-2]) + len(parts[-1])
    return parts


def pack_arrays(header: Any, arrays: Mapping[str, np.ndarray] | None = None) -> bytes:
    output = io.BytesIO()  # It grows in place and hands over its buffer, so a large model is copied only once.
    for part in list_file_parts(header, arrays):
        for start in range(0, len(part), _COPY_BYTES):  # Other threads can take the GIL between the writes.
            output.write(part[start : start + _COPY_BYTES])
    return output.getvalue()


def unpack_arrays(buffer: Any, header_type: Any, is_writable: bool = False) -> tuple[Any, Arrays]:
    """Return the header and views of the arrays in `buffer`. numba compiles a kernel again for read-only arrays."""
    data = np.frombuffer(buffer if is_writable else memoryview(buffer).toreadonly(), np.uint8)
    encoded_header, locations = locate_arrays(data.data)
    arrays = {name: np.ndarray(shape, dtype, data, offset) for name, (offset, dtype, shape) in locations.items()}
    try:
        return msgspec.msgpack.decode(encoded_header, type=header_type, dec_hook=partial(_decode_value, arrays)), arrays
    except (KeyError, msgspec.DecodeError) as error:
        raise _create_corruption_error(error) from error


def locate_arrays(data: memoryview) -> tuple[msgspec.Raw, dict[str, tuple[int, np.dtype, tuple[int, ...]]]]:
    """Return the encoded header, and the (offset, dtype, shape) of each array."""
    try:
        magic, version, index_bytes, checksum = _PREFIX.unpack_from(data)
        if magic != MAGIC or version != FORMAT_VERSION:
            raise ValueError(f"magic {magic!r} and format version {version}, expected version {FORMAT_VERSION}")
        offset, locations = _PREFIX.size + index_bytes, {}
        if xxhash.xxh3_64_intdigest(data[_PREFIX.size : offset]) != checksum:
            raise ValueError("the index does not match its checksum")
        index = msgspec.msgpack.decode(data[_PREFIX.size : offset], type=_Index)
        for entry in index.arrays:
            offset += -offset % _ALIGNMENT
            dtype = _get_dtype(entry.dtype)
            locations[entry.name] = offset, dtype, entry.shape
            offset += dtype.itemsize * math.prod(entry.shape)
        if offset != len(data):
            raise ValueError(f"it has {len(data)} bytes, expected {offset}")
    except (ValueError, struct.error, msgspec.DecodeError) as error:
        raise _create_corruption_error(error) from error
    return index.header, locations


def split_arrow_array(array: pa.Array) -> list[np.ndarray]:
    """Return the validity bitmap, the values or the offsets of text, and the bytes of text. Unused ones are empty."""
    validity, values, *text = pa.concat_arrays([array]).buffers()  # The copy has no offset and no unused bytes.
    return [
        np.frombuffer(validity if array.null_count else b"", np.uint8),
        np.frombuffer(values, _VALUE_TYPES[array.type], len(array) + len(text)),
        np.frombuffer(text[0] if text else b"", np.uint8),
    ]


def join_arrow_array(arrow_type: pa.DataType, parts: Sequence[np.ndarray]) -> pa.Array:
    """Return the array that `split_arrow_array` split into `parts`, without a copy."""
    validity, values, text = map(pa.py_buffer, parts)
    is_text = arrow_type == pa.string()
    return pa.Array.from_buffers(arrow_type, len(parts[1]) - is_text, [validity or None, values] + [text] * is_text)


def _create_corruption_error(cause: Exception) -> DraftmarkError:
    return DraftmarkError(ErrorCode.CORRUPT_DATA, f"model data is damaged: {cause}")


def _describe_dtype(dtype: np.dtype) -> Any:
    fields = (_ArrayEntry(name, _describe_dtype(dtype[name].base), dtype[name].shape) for name in dtype.names or ())
    return tuple(fields) or dtype.str


@lru_cache(64)
def _get_dtype(description: str | tuple[_ArrayEntry, ...]) -> np.dtype:
    if isinstance(description, str):
        return np.dtype(description)
    return np.dtype([(field.name, _get_dtype(field.dtype), field.shape) for field in description])


def _encode_value(arrays: Arrays, names_by_id: dict[int, str], value: Any) -> Any:
    """Move the buffers of `value` to `arrays`, each once, and return what the header stores in its place."""
    if isinstance(value, np.generic):
        return value.item()
    if isinstance(value, np.ndarray):
        arrays[name := names_by_id.setdefault(id(value), str(len(arrays)))] = value
        return name
    if isinstance(value, pa.Array):
        return [str(value.type), *split_arrow_array(value)]
    raise TypeError(f"a header cannot store a value of type {type(value).__name__}")


def _decode_value(arrays: Arrays, value_type: type, stored: Any) -> Any:
    if value_type is np.ndarray:
        return arrays[stored]
    type_name, *names = stored
    return join_arrow_array(_ARROW_TYPES[type_name], [arrays[name] for name in names])
