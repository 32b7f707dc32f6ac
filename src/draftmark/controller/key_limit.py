"""Estimates the keys of a table, and chooses the group columns that its models omit when there are too many.

A key sketch has one HyperLogLog (Flajolet et al., 2007) for each group column. Combinations of values are not counted,
since models omit them when there are too many. Memory follows the bytes of the keys, so a long text counts as several.
"""

import math
from collections.abc import Iterable, Mapping

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.controller.view import Coarsening, TableView
from draftmark.ingest.hashing import hash_values
from draftmark.model.keys import KeySet
from draftmark.schema import TableSchema

MAX_DEFAULT_KEY_COUNT = 8_000_000
_HOST_BYTES_PER_KEY = 1500
_DERIVED_BYTES_PER_KEY = 64  # In the arrays that a gateway derives from a table's windows.
_MAX_BUDGET_BYTES_PER_KEY = 400  # Restoration assumes this size, so that the restored keys are not omitted again.
_MIN_TOTAL_KEY_LIMIT = 1_000_000  # A smaller model budget only lowers the resolution.
_RESTORED_SHARE = 0.8  # Of the total limit. The margin exceeds the error of the estimates.
_TEXT_BYTES_PER_KEY = 128  # The default limit then allows 1 GB of text, half of what one Arrow array holds.
_MIN_SKETCHED_KEY_COUNT = 1000  # Smaller models cannot matter, and their sketches would only enlarge the manifest.
_REGISTER_COUNT = 256  # Indexed by the low byte of a hash. The standard error is 6.5%.
_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def compute_default_key_limit(host_memory_bytes: int) -> int:
    return min(MAX_DEFAULT_KEY_COUNT, host_memory_bytes // _HOST_BYTES_PER_KEY)


def sketch_keys(keys: KeySet) -> bytes:
    size_bytes = sum(values.nbytes for values in keys.dictionaries)
    if max(keys.first_combination, size_bytes // _TEXT_BYTES_PER_KEY) < _MIN_SKETCHED_KEY_COUNT:
        return b""
    return b"".join(_compute_registers(_hash_dictionary(values)).tobytes() for values in keys.dictionaries)


def estimate_key_counts(sketches: Iterable[bytes]) -> list[float]:
    """Return the distinct values of each group column, over all of `sketches`."""
    arrays = [np.frombuffer(sketch, np.uint8) for sketch in sketches if sketch]
    counts = []
    for registers in np.maximum.reduce(arrays).reshape(-1, _REGISTER_COUNT) if arrays else ():
        count = 0.718 * _REGISTER_COUNT**2 / float((0.5**registers).sum())
        if count < 2.5 * _REGISTER_COUNT and (empty_count := int((registers == 0).sum())):
            count = _REGISTER_COUNT * math.log(_REGISTER_COUNT / empty_count)
        counts.append(count)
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
    excess_bytes = sum(_measure_excess_bytes(table.successor or table) for table in tables.values())
    bytes_per_key = min(_DERIVED_BYTES_PER_KEY + excess_bytes / max(total_count, 1), _MAX_BUDGET_BYTES_PER_KEY)
    max_total_count = max(budget_bytes / bytes_per_key, _MIN_TOTAL_KEY_LIMIT)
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
    max_restored_count = _RESTORED_SHARE * max(budget_bytes / _MAX_BUDGET_BYTES_PER_KEY, _MIN_TOTAL_KEY_LIMIT)
    return changes or _plan_restoration(tables, min(max_restored_count - total_count, max_key_count))


def _measure_excess_bytes(table: TableView) -> int:
    """Return the bytes by which keys take the windows past their `max_bytes`. Shrinking does not remove those."""
    return sum(max(each.file.size_bytes - each.max_bytes, 0) for each in table.models if each.file and each.max_bytes)


def _plan_restoration(tables: Mapping[str, TableView], free_key_count: float) -> dict[str, Coarsening | None]:
    """Restore one table, while the keys of all others are known. Its omitted keys may have grown with its rows."""
    omitted_counts = {
        table_id: table.coarsening.omitted_keys_per_row * sum(model.rows.row_count for model in table.models)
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


def _hash_dictionary(values: pa.Array) -> np.ndarray:
    if not pa.types.is_string(values.type):
        return _mix_hashes(hash_values(values).view(np.uint64))
    hashes = _mix_hashes(hash_values(values.dictionary_encode()).view(np.uint64))
    extra_counts = np.maximum(pc.binary_length(values).fill_null(0).to_numpy() - 1, 0) // _TEXT_BYTES_PER_KEY
    offsets = np.repeat(extra_counts.cumsum(), extra_counts) - np.arange(extra_counts.sum())
    return np.append(hashes, _mix_hashes(np.repeat(hashes, extra_counts) + offsets.astype(np.uint64)))


def _mix_hashes(hashes: np.ndarray) -> np.ndarray:
    for _ in range(2):
        hashes = hashes * _MULTIPLIER
        hashes ^= hashes >> np.uint64(32)
    return hashes


def _compute_registers(hashes: np.ndarray) -> np.ndarray:
    bit_lengths = np.frexp((hashes >> np.uint64(32)).astype(np.float64))[1]
    has_rank = np.zeros((_REGISTER_COUNT, 34), bool)
    has_rank[hashes.astype(np.uint8), 33 - bit_lengths] = True
    return (has_rank * np.arange(34, dtype=np.uint8)).max(1)
