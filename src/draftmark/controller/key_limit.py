"""Estimates the keys of a table, and chooses the group columns that its models omit when there are too many.

A key sketch has one HyperLogLog for each group column. Combinations of values are not counted, since models omit them
when there are too many. Memory follows the bytes of the keys, so a long text counts as several.
"""

from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from datasketches import hll_sketch, hll_union

from draftmark.catalog.schema import TableSchema
from draftmark.controller.view import Coarsening, TableView
from draftmark.ingest.hashing import hash_values

MAX_DEFAULT_KEY_COUNT = 8_000_000
_HOST_BYTES_PER_KEY = 1500
_BUDGET_BYTES_PER_KEY = 400  # In the grids that a gateway holds.
_MIN_TOTAL_KEY_LIMIT = 1_000_000  # A smaller model budget only lowers the resolution.
_RESTORED_SHARE = 0.8  # Of the total limit. The margin exceeds the error of the estimates.
_TEXT_BYTES_PER_KEY = 128  # The default limit then allows 1 GB of text, half of what one Arrow array holds.
_MIN_SKETCHED_KEY_COUNT = 1000  # Smaller models cannot matter, and their sketches would only enlarge the manifest.
_REGISTER_BITS = 8  # The standard error is 6.5%.


def compute_default_key_limit(host_memory_bytes: int) -> int:
    return min(MAX_DEFAULT_KEY_COUNT, host_memory_bytes // _HOST_BYTES_PER_KEY)


def sketch_keys(dictionaries: Sequence[pa.Array]) -> bytes:
    """`dictionaries` has the distinct values of each group column."""
    size_bytes = sum(values.nbytes for values in dictionaries)
    if max(sum(map(len, dictionaries)), size_bytes // _TEXT_BYTES_PER_KEY) < _MIN_SKETCHED_KEY_COUNT:
        return b""
    return msgspec.msgpack.encode([_sketch_values(values) for values in dictionaries])


def estimate_key_counts(sketches: Iterable[bytes]) -> list[float]:
    """Return the distinct values of each group column, over all of `sketches`."""
    counts = []
    for column_sketches in zip(*map(msgspec.msgpack.decode, filter(None, sketches)), strict=True):
        union = hll_union(_REGISTER_BITS)
        for content in column_sketches:
            union.update(hll_sketch.deserialize(content))
        counts.append(union.get_estimate())
    return counts


def choose_coarsening(schema: TableSchema, table: TableView, max_key_count: int) -> Coarsening | None:
    """Past `max_key_count`, omit the columns with the most values until at most half as many keys can remain.

    Every change rebuilds the table's models, and the margin makes another one less likely.
    """
    value_counts = _estimate_value_counts(schema, table)
    if sum(value_counts.values()) <= max_key_count:
        return table.coarsening
    while sum(value_counts.values()) > max_key_count / 2:
        del value_counts[max(value_counts, key=value_counts.__getitem__)]
    omitted_columns = tuple(name for name in schema.group_columns if name not in value_counts)
    return Coarsening(omitted_columns, max_key_count)


def plan_budget_coarsenings(
    schemas: Mapping[str, TableSchema], tables: Mapping[str, TableView], budget_bytes: int, max_key_count: int
) -> dict[str, Coarsening | None]:
    """Return by table id the changes that fit the keys of all `tables` to `budget_bytes`. None restores all columns.

    Past the budget, the columns with the most values are omitted. `max_key_count` is the limit of one table.
    """
    columns = sorted(
        (count, table_id, name)
        for table_id, table in tables.items()
        for name, count in _estimate_value_counts(schemas[table_id], table.successor or table).items()
    )
    total_count = sum(count for count, *_ in columns)
    max_total_count = max(budget_bytes / _BUDGET_BYTES_PER_KEY, _MIN_TOTAL_KEY_LIMIT)
    changes: dict[str, Coarsening | None] = {}
    while total_count > max_total_count:
        count, table_id, name = columns.pop()
        total_count -= count
        table = tables[table_id].successor or tables[table_id]
        row_count = sum(model.rows.row_count for model in table.models if model.key_sketch)
        previous = changes.get(table_id, table.coarsening)
        if previous is None:
            changes[table_id] = Coarsening((name,), max_key_count, count / row_count)
        else:
            keys_per_row = previous.omitted_keys_per_row and previous.omitted_keys_per_row + count / row_count
            changes[table_id] = Coarsening((*previous.omitted_columns, name), previous.max_key_count, keys_per_row)
    return changes or _plan_restoration(tables, min(_RESTORED_SHARE * max_total_count - total_count, max_key_count))


def _plan_restoration(tables: Mapping[str, TableView], free_key_count: float) -> dict[str, Coarsening | None]:
    """Restore one table, while the keys of all others are known. Its omitted keys may have grown with its rows."""
    omitted_counts = {
        table_id: table.coarsening.omitted_keys_per_row * table.row_count
        for table_id, table in tables.items()
        if table.coarsening and table.coarsening.omitted_keys_per_row
    }
    if not omitted_counts or any(table.successor or table.rebuilding_row_count for table in tables.values()):
        return {}
    table_id = min(omitted_counts, key=omitted_counts.__getitem__)
    return {table_id: None} if omitted_counts[table_id] <= free_key_count else {}


def _estimate_value_counts(schema: TableSchema, table: TableView) -> dict[str, float]:
    counts = estimate_key_counts(model.key_sketch for model in table.models)
    return dict(zip(table.get_model_schema(schema).group_columns, counts, strict=True)) if counts else {}


def _sketch_values(values: pa.Array) -> bytes:
    is_text = pa.types.is_string(values.type)
    hashes = hash_values(values.dictionary_encode() if is_text else values)
    if is_text:
        weights = np.maximum(pc.binary_length(values).fill_null(0).to_numpy() - 1, 0) // _TEXT_BYTES_PER_KEY + 1
        offsets = np.repeat(weights.cumsum(), weights) - np.arange(weights.sum())
        hashes = np.repeat(hashes, weights) + offsets
    sketch = hll_sketch(_REGISTER_BITS)
    for value in hashes.tolist():
        sketch.update(value)
    return sketch.serialize_compact()
