"""The plan of a chunk: which of its bytes are values of which kind. It is sent with the chunk."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import DTypeLike

# The kinds of section, each with the meaning of its `parameter`.
INTEGERS = 0  # The predicted value, or PREVIOUS.
LOOKUPS = 1  # The offset of an int32 table of `table_size`, indexed by the values at `index_start` less `index_base`.
FLOATS = 2  # 0, PREVIOUS, or PROPORTIONAL to the first row.
PREFIXES = 3  # The offset of the float64 totals.
CDFS = 4
TABLES = 5  # The length of the table's last axis.
PREVIOUS, PROPORTIONAL = -1, -2


class Section(NamedTuple):
    """One row of `width` values per weight. Offsets are in bytes from the start of the item."""

    kind: int
    start: int
    item_bytes: int
    width: int
    parameter: int = 0
    row_count: int = 1
    row_stride: int = 0
    index_start: int = 0
    index_base: int = 0
    table_size: int = 0


_SECTION_DTYPE = np.dtype([(name, "<i8") for name in Section._fields])


class Plan(NamedTuple):
    """A chunk is a sequence of items, each of which has one of a few layouts."""

    item_layouts: np.ndarray  # uint8 [item]
    layout_bytes: np.ndarray  # [layout]
    section_starts: np.ndarray  # [layout + 1]
    state_starts: np.ndarray  # [layout + 1]: cumulative row counts
    sections: np.ndarray


def build_plan(item_layouts: np.ndarray, layout_bytes: Sequence[int], layouts: Sequence[Sequence[Section]]) -> Plan:
    return Plan(
        item_layouts,
        np.array(layout_bytes, np.int64),
        np.cumsum([0, *map(len, layouts)]),
        np.cumsum([0, *(sum(section.row_count for section in sections) for sections in layouts)]),
        np.array([tuple(section) for sections in layouts for section in sections], _SECTION_DTYPE),
    )


def load_plan(buffers: Sequence[bytes]) -> Plan:
    dtypes: tuple[DTypeLike, ...] = (np.uint8, np.int64, np.int64, np.int64, _SECTION_DTYPE)
    return Plan(*(np.frombuffer(buffer, dtype).copy() for buffer, dtype in zip(buffers, dtypes, strict=True)))
