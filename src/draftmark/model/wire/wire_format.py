"""The lossless wire form of model files and messages. A file's chunks describe themselves, and decode in any order."""

import math
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import msgspec
import numpy as np
import xxhash
import zstandard

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.container import MAGIC, Arrays, locate_arrays, pack_arrays, unpack_arrays
from draftmark.model.wire.array_codec import CodedArray, create_plane_compressor, decode_array, encode_array

CHUNK_BYTES = 4 << 20
_FORMAT_VERSION = 3
_MIN_SECTION_BYTES = 512
_MIN_SECTIONED_BYTES = 8192  # In smaller content, the sections' fixed cost in time outweighs their gain.
# Sections release the GIL hundreds of times, and wait for it each time on a busy node; see journal/ticks-under-load.md.
_MIN_SECTIONED_FILE_BYTES = 1 << 20
_MIN_SECTIONED_URGENT_BYTES = 512 << 10
_MAX_SECTIONS_PER_ARRAY = 64


class _Section(msgspec.Struct, array_like=True):
    offset: int  # Within the chunk.
    value_count: int
    value_bytes: int
    values: CodedArray


class _Chunk(msgspec.Struct, array_like=True):
    start: int
    size_bytes: int
    sections: list[_Section]
    remainder: bytes  # The compressed content, with the sections zeroed.


def encode_chunk(content: memoryview, offset: int) -> bytes:
    """Encode the CHUNK_BYTES from `offset`, which is a multiple of that size."""
    return _encode_range(content, offset, min(offset + CHUNK_BYTES, len(content)), _MIN_SECTIONED_FILE_BYTES)


def decode_chunk(message: bytes, content: memoryview) -> None:
    """Write the chunk's bytes to their offsets in `content`, which has the size of the whole file."""
    with _report_corruption():
        chunk = _parse_chunk(message)
        _restore_chunk(chunk, np.frombuffer(content, np.uint8, chunk.size_bytes, chunk.start))


def compress_message(header: Any, arrays: Mapping[str, np.ndarray] | None = None, is_urgent: bool = False) -> bytes:
    """With `is_urgent`, a small message is about a third larger, and is coded in one call."""
    content = memoryview(pack_arrays(header, arrays))
    return _encode_range(content, 0, len(content), _MIN_SECTIONED_URGENT_BYTES if is_urgent else _MIN_SECTIONED_BYTES)


def decompress_message(message: bytes, header_type: Any, is_writable: bool = False) -> tuple[Any, Arrays]:
    """Unpack a compressed message, or an uncompressed model file."""
    if bytes(message[: len(MAGIC)]) == MAGIC:
        return unpack_arrays(message, header_type)
    with _report_corruption():
        chunk = _parse_chunk(message)
        _restore_chunk(chunk, content := np.empty(chunk.size_bytes, np.uint8))
    return unpack_arrays(content, header_type, is_writable)


def _encode_range(content: memoryview, start: int, stop: int, min_sectioned_bytes: int) -> bytes:
    remainder, sections = np.frombuffer(content[start:stop], np.uint8).copy(), []
    compressor = create_plane_compressor()
    for first, last, dtype in _list_sections(content) if len(content) >= min_sectioned_bytes else ():
        first, last = max(first, start) - start, min(last, stop) - start
        if last - first >= _MIN_SECTION_BYTES:
            values = remainder[first:last].view(dtype)
            sections.append(_Section(first, len(values), values.itemsize, encode_array(values, compressor)))
            values[:] = 0
    body = msgspec.msgpack.encode(_Chunk(start, len(remainder), sections, zstandard.compress(remainder.data, 1)))
    return msgspec.msgpack.encode((_FORMAT_VERSION, xxhash.xxh3_64(body).intdigest(), body))


def _list_sections(content: memoryview) -> Iterator[tuple[int, int, np.dtype]]:
    """Yield the byte ranges of the numeric arrays. The few long rows of a matrix are columns, so each is a section."""
    try:
        _, locations = locate_arrays(content)
    except DraftmarkError:
        return  # A manifest, or a model of another format version.
    for offset, dtype, shape in locations.values():
        size_bytes = dtype.itemsize * math.prod(shape)
        if size_bytes >= _MIN_SECTION_BYTES and dtype.itemsize > 1 and dtype.kind != "V":
            row_bytes = size_bytes // shape[0]
            is_split = row_bytes >= _MIN_SECTION_BYTES and shape[0] <= max(_MAX_SECTIONS_PER_ARRAY, shape[-1] // 16)
            step = row_bytes if is_split else size_bytes
            yield from ((first, first + step, dtype) for first in range(offset, offset + size_bytes, step))


@contextmanager
def _report_corruption() -> Iterator[None]:
    try:
        yield
    except (ValueError, msgspec.DecodeError, zstandard.ZstdError) as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"compressed model data does not decode: {error}") from None


def _parse_chunk(message: bytes) -> _Chunk:
    version, checksum, body = msgspec.msgpack.decode(message, type=tuple[int, int, memoryview])
    if version != _FORMAT_VERSION:
        raise ValueError(f"format version {version}, expected {_FORMAT_VERSION}")
    if xxhash.xxh3_64(body).intdigest() != checksum:
        raise ValueError("it does not match its checksum")
    return msgspec.msgpack.decode(body, type=_Chunk)


def _restore_chunk(chunk: _Chunk, data: np.ndarray) -> None:
    decompressor = zstandard.ZstdDecompressor()
    decompressor.stream_reader(chunk.remainder).readinto(data.data)
    for section in chunk.sections:
        output = data[section.offset :][: section.value_count * section.value_bytes]
        decode_array(section.values, output.reshape(-1, section.value_bytes), decompressor)
