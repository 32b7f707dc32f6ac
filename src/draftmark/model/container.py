"""The versioned byte format of model files and of the messages that build them.

Layout: magic, format version, index length, a MessagePack index (header, then name, dtype and shape of each array),
and the arrays, each aligned to 64 bytes so that a mapped file is used without copying.
"""

import io
import math
import struct
from collections.abc import Mapping
from typing import Annotated, Any, Generic, Literal, TypeVar

import msgspec
import numpy as np
import zstandard

from draftmark.errors import DraftmarkError, ErrorCode

FORMAT_VERSION = 2
_MAGIC = b"DMMF"
_PREFIX = struct.Struct("<4sIQ")
_ALIGNMENT = 64
_COPY_BYTES = 1 << 20
_MIN_BLOCK_BYTES = 2048

Header = TypeVar("Header")
Arrays = dict[str, np.ndarray]


class _ArrayEntry(msgspec.Struct, array_like=True):
    name: str
    dtype: Literal["|u1", "<u2", "<i4", "<i8", "<f4", "<f8"]
    shape: tuple[Annotated[int, msgspec.Meta(ge=0)], ...]


class _Index(msgspec.Struct, Generic[Header]):
    header: Header
    arrays: list[_ArrayEntry]


def _list_parts(header: msgspec.Struct, arrays: Mapping[str, np.ndarray]) -> list[Any]:
    entries = [(name, array.dtype.str, array.shape) for name, array in arrays.items()]
    index = msgspec.msgpack.encode({"header": header, "arrays": entries})
    parts: list[Any] = [_PREFIX.pack(_MAGIC, FORMAT_VERSION, len(index)), index]
    size_bytes = _PREFIX.size + len(index)
    for array in arrays.values():
        padding = -size_bytes % _ALIGNMENT
        parts += [bytes(padding), np.ascontiguousarray(array).reshape(-1).view(np.uint8)]
        size_bytes += padding + array.nbytes
    return parts


def pack_arrays(header: msgspec.Struct, arrays: Mapping[str, np.ndarray]) -> bytes:
    output = io.BytesIO()  # It grows in place and hands over its buffer, so a large model is copied only once.
    for part in _list_parts(header, arrays):
        for start in range(0, len(part), _COPY_BYTES):  # Other threads can take the GIL between the writes.
            output.write(part[start : start + _COPY_BYTES])
    return output.getvalue()


def unpack_arrays(buffer: Any, header_type: Any) -> tuple[Any, Arrays]:
    """Return the header and read-only views of the arrays in `buffer`."""
    data = memoryview(buffer).toreadonly()
    try:
        magic, version, index_bytes = _PREFIX.unpack_from(data)
        if magic != _MAGIC or version != FORMAT_VERSION:
            raise ValueError(f"magic {magic!r} and format version {version}, expected version {FORMAT_VERSION}")
        offset = _PREFIX.size + index_bytes
        index = msgspec.msgpack.decode(data[_PREFIX.size : offset], type=_Index[header_type])
        arrays = {}
        for entry in index.arrays:
            offset += -offset % _ALIGNMENT
            arrays[entry.name] = np.frombuffer(data, entry.dtype, math.prod(entry.shape), offset).reshape(entry.shape)
            offset += arrays[entry.name].nbytes
    except (ValueError, OverflowError, struct.error, msgspec.DecodeError) as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"model data is damaged: {error}") from error
    return index.header, arrays


def compress_message(header: msgspec.Struct, arrays: Mapping[str, np.ndarray]) -> bytes:
    parts = _list_parts(header, arrays)
    compressor = zstandard.ZstdCompressor(1).compressobj(sum(map(len, parts)))
    blocks = []
    for part in parts:
        blocks.append(compressor.compress(part))
        if len(part) >= _MIN_BLOCK_BYTES:  # Ending the block gives the next array its own entropy code.
            blocks.append(compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK))
    return b"".join([*blocks, compressor.flush()])


def decompress_message(message: bytes, header_type: Any) -> tuple[Any, Arrays]:
    """Unpack a compressed message, or an uncompressed model file."""
    is_compressed = bytes(message[: len(_MAGIC)]) != _MAGIC
    return unpack_arrays(zstandard.decompress(message) if is_compressed else message, header_type)


class MessageBuffer:
    """Reuses its memory, since faulting in a large message's pages takes as long as decompressing it."""

    def __init__(self) -> None:
        self._memory = np.empty(0, np.uint8)

    def decompress_message(self, message: bytes, header_type: Any) -> tuple[Any, Arrays]:
        """The arrays are valid until the next call."""
        size_bytes = zstandard.frame_content_size(message)
        if len(self._memory) < size_bytes:
            self._memory = np.empty(2 * size_bytes, np.uint8)  # Pages count only once they are written.
        content = self._memory[:size_bytes].data
        read_bytes = zstandard.ZstdDecompressor().stream_reader(message).readinto(content)
        return unpack_arrays(content[:read_bytes], header_type)
