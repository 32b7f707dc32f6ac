"""The lossless wire form of a file's chunks. A chunk describes itself, so chunks decode in any order."""

import msgspec
import numpy as np
import zstandard

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.keys import compute_starts
from draftmark.model.wire.residual_coder import BIT_COUNT, TOKEN_COUNT, Coder, group_tokens
from draftmark.model.wire.section_coder import CONTEXT_COUNT, code_plan
from draftmark.model.wire.wire_plan import load_plan
from draftmark.model.wire.wire_sections import FileStructure

CHUNK_BYTES = 4 << 20
_FORMAT_VERSION = 2
# Short matches among tokens cost more than their Huffman codes.
_TOKEN_PARAMETERS = zstandard.ZstdCompressionParameters.from_level(1, min_match=7, hash_log=10)


class _Index(msgspec.Struct, array_like=True):
    start: int
    size_bytes: int
    token_counts: list[int]  # By context.
    plan_arrays: list[bytes]


class _Chunk(msgspec.Struct, array_like=True):
    """The index has a checksum, because the kernel trusts its offsets. The file's digest covers the other fields."""

    version: int
    index: memoryview
    token_groups: list[memoryview]  # One zstd frame for each context that has tokens.
    raw_bits: memoryview
    remainder: memoryview  # The content with the plan's sections zeroed.


def encode_chunk(content: memoryview, offset: int) -> bytes:
    """Encode about CHUNK_BYTES from `offset`, a multiple of that size. Both ends move forward to whole records."""
    structure = FileStructure(content)
    start, stop = structure.align_offset(offset), structure.align_offset(offset + CHUNK_BYTES)
    plan, data = structure.plan_chunk(start, stop), np.frombuffer(content[start:stop], np.uint8).copy()
    # A byte yields at most one token, and a token at most one word. Most of these pages are never touched.
    tokens, contexts = np.empty((2, len(data) + 1), np.uint8)
    words, remainder = np.zeros(len(data) + 2, np.uint64), data.copy()
    coder = Coder(tokens, contexts, np.zeros(CONTEXT_COUNT, np.int64), words, np.zeros(2, np.int64))
    code_plan(coder, plan, data, remainder)
    starts, grouped = compute_starts(coder.cursors), np.empty(coder.counters[TOKEN_COUNT], np.uint8)
    group_tokens(tokens, contexts, starts.copy(), grouped)
    index = _Index(start, len(data), coder.cursors.tolist(), [array.tobytes() for array in plan])
    compress_bytes = zstandard.ZstdCompressor(3, write_checksum=True).compress
    compress_tokens = zstandard.ZstdCompressor(compression_params=_TOKEN_PARAMETERS).compress
    chunk = _Chunk(
        _FORMAT_VERSION,
        memoryview(compress_bytes(msgspec.msgpack.encode(index))),
        [memoryview(compress_tokens(group.data)) for group in np.split(grouped, starts[1:-1]) if len(group)],
        words[: -(-coder.counters[BIT_COUNT] // 64)].data,
        memoryview(compress_bytes(remainder.data)),
    )
    return msgspec.msgpack.encode(chunk)


def decode_chunk(message: bytes, content: memoryview) -> None:
    """Write the chunk's bytes to their offsets in `content`, which has the size of the whole file."""
    decompressor = zstandard.ZstdDecompressor()
    try:
        chunk = msgspec.msgpack.decode(message, type=_Chunk)
        if chunk.version != _FORMAT_VERSION:
            raise ValueError(f"format version {chunk.version}, expected {_FORMAT_VERSION}")
        index = msgspec.msgpack.decode(decompressor.decompressobj().decompress(chunk.index), type=_Index)
        data = np.frombuffer(content, np.uint8, index.size_bytes, index.start)
        decompressor.stream_reader(chunk.remainder).readinto(data.data)
        starts = compute_starts(np.array(index.token_counts))
        tokens = np.zeros(starts[-1] + 1, np.uint8)
        groups = filter(len, np.split(tokens[:-1], starts[1:-1]))
        for frame, group in zip(chunk.token_groups, groups, strict=True):
            decompressor.stream_reader(frame).readinto(group.data)
        words = np.append(np.frombuffer(chunk.raw_bits, np.uint64), np.zeros(2, np.uint64))
    except (ValueError, msgspec.DecodeError, zstandard.ZstdError) as error:
        raise DraftmarkError(ErrorCode.CORRUPT_DATA, f"a model chunk does not decode: {error}") from None
    coder = Coder(tokens, np.zeros(0, np.uint8), starts, words, np.zeros(2, np.int64))
    code_plan(coder, load_plan(index.plan_arrays), data, data)


def compile_wire_kernels() -> None:
    decode_chunk(encode_chunk(memoryview(b"\0"), 0), memoryview(bytearray(1)))
