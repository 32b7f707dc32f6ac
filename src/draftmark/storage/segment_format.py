"""The layout of a segment file.

The body has each column in turn, and then the ticks as indices into the segment's distinct ticks. A column is one
row block column (see `block_kernels`) per row group. For text, those hold indices into one dictionary, which follows
in slices: zstd frames of int32 lengths and UTF-8 bytes. The body may end with the row count of each tick (see
`SegmentInfo`). A MessagePack footer has a checksum for each page of the body.
"""

import msgspec

SEGMENT_SUFFIX = ".segment"
FORMAT_VERSION = 1
PAGE_BYTES = 64 << 10
SLICE_ENTRY_COUNT = 2048


class StoredColumn(msgspec.Struct, frozen=True, array_like=True, gc=False):
    offsets: memoryview  # int64: where each row group starts, and where the last one ends.
    bounds: memoryview  # int64 pairs: each row group's minimum and maximum, or (1, 0) if it holds no integer.
    has_nulls: bool
    entry_count: int = 0
    slice_offsets: list[int] = []  # Like `offsets`, for the dictionary.
    slice_bounds: list[tuple[bytes, bytes]] = []  # Each slice's first and last text, if the dictionary is sorted.


class Footer(msgspec.Struct, frozen=True, array_like=True, gc=False):
    version: int
    row_count: int
    group_row_count: int
    page_checksums: memoryview  # uint64
    columns: list[StoredColumn]
