"""Hashes primary keys, and finds the rows that lose to another version of their key."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from draftmark.catalog.schema import PrimaryKey
from draftmark.ingest.hashing import hash_values
from draftmark.sql.arrays import encode_groups
from draftmark.storage.column_buffers import combine_column, view_column
from draftmark.storage.column_filters import ValueFilter

_MULTIPLIER = np.int64(0x2545F4914F6CDD1D)


def hash_keys(key: PrimaryKey, rows: pa.Table) -> np.ndarray:
    """Return an int64 for each of one or more `rows`. It determines the row's shard, so it is part of the format."""
    hashes = np.zeros(rows.num_rows, np.int64)
    for name in key.columns:
        hashes *= _MULTIPLIER
        hashes += hash_values(combine_column(rows[name]))
    return hashes


def find_repeated_keys(hashes: np.ndarray) -> np.ndarray:
    """Return the ascending indices of the rows whose hash another row has too."""
    ordered = np.sort(hashes)
    repeated = ordered[1:][ordered[1:] == ordered[:-1]]
    return np.flatnonzero(ValueFilter("", repeated).match_values(hashes)) if len(repeated) else np.empty(0, np.int64)


def group_keys(key: PrimaryKey, rows: pa.Table) -> np.ndarray:
    """Return a dense number for each row's key. No text is copied for each row, since a long one may repeat."""
    keys = [combine_column(rows[name]) for name in key.columns]
    keys = [
        each.dictionary.dictionary_encode().indices.take(each.indices).cast(pa.int64())
        if pa.types.is_dictionary(each.type)
        else each
        for each in keys
    ]
    return encode_groups([each if each.type == pa.string() else each.view(pa.int64()) for each in keys], len(rows))[0]


def find_losing_rows(
    key: PrimaryKey, rows: pa.Table, arrival_order: np.ndarray, is_eligible: np.ndarray | None = None
) -> np.ndarray:
    """Return the indices of all `rows` but the winner of each key: that with the greatest version, then the last.

    A NULL version is the least. A row that is not eligible loses to any that is.
    """
    groups = group_keys(key, rows)
    priorities: Sequence[np.ndarray] = [arrival_order]
    if key.version_column:
        values, is_valid, *_ = view_column(combine_column(rows[key.version_column]))
        priorities = [*priorities, *((values * is_valid, is_valid) if len(is_valid) else (values,))]
    order = np.lexsort([*priorities, *(() if is_eligible is None else (is_eligible,)), groups])
    return order[:-1][groups[order[:-1]] == groups[order[1:]]]


def drop_losing_rows(key: PrimaryKey, rows: pa.Table) -> tuple[pa.Table, np.ndarray]:
    """Return a batch with one row for each key, and its hashes. Its chunks may then be stored in any order."""
    hashes = hash_keys(key, rows)
    if not len(indices := find_repeated_keys(hashes)):
        return rows, hashes
    is_kept = np.ones(rows.num_rows, np.bool_)
    is_kept[indices[find_losing_rows(key, rows.select(key.list_columns()).take(indices), indices)]] = False
    return rows.filter(is_kept), hashes[is_kept]
