"""HyperLogLog sketches of the distinct values of a column, from Apache DataSketches."""

from collections import deque
from collections.abc import Iterable

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from datasketches import hll_sketch, hll_union

LOG_REGISTER_COUNT = 14  # The relative standard error is 0.8%.
MAX_SKETCH_BYTES = 2**LOG_REGISTER_COUNT // 2 + 100
NO_KEY_COLUMN = ""

_UPDATE_VALUE_COUNT = 16_384  # The library holds the GIL, which other threads can take between updates.


class SketchCell(msgspec.Struct, frozen=True, array_like=True):
    """Some values other than NULL. Cells may overlap in time, and the union of their values has no double counts."""

    first_time: int
    last_time: int
    key: int | str | None
    value_count: int
    content: bytes  # If it is empty, the cell has at most `value_count` unknown values, of any keys.
    is_removed: bool = False  # Its rows were deleted from other cells. Their values may still have other rows.


class SketchSet(msgspec.Struct, frozen=True, array_like=True):
    """The values of `column` in all rows of a synopsis, by time and by the group column `key_column`."""

    column: str
    key_column: str
    cells: tuple[SketchCell, ...]


def update_sketch(sketch: hll_sketch, values: pa.Array) -> None:
    """Add int64 or text `values`, and skip NULL."""
    values = values.unique().drop_null()
    if not pa.types.is_integer(values.type):  # The library ignores an empty text, so each gets a prefix.
        values = pc.binary_join_element_wise("=", values.cast(pa.string()), "")
    for start in range(0, len(values), _UPDATE_VALUE_COUNT):
        deque(map(sketch.update, values.slice(start, _UPDATE_VALUE_COUNT).to_numpy(zero_copy_only=False).tolist()), 0)


def add_cells(union: hll_union, cells: Iterable[SketchCell]) -> hll_union:
    """Add the known values of `cells` to `union`, and return it."""
    for cell in cells:
        if cell.content:
            union.update(hll_sketch.deserialize(cell.content))
    return union
