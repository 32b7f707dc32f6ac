"""Decides from the pilot sample which columns are summed, binned, stratified or omitted."""

from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.catalog.column_roles import is_identifier_name
from draftmark.catalog.schema import LEARNED_NAME_PREFIX, TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.model.fitting.bins import MAX_SMALL_DOMAIN
from draftmark.model.fitting.columns import Dictionary, get_value_type, is_category, read_numbers
from draftmark.model.fitting.dictionary_limits import MAX_DICTIONARY_BYTES, MAX_MEAN_TEXT_BYTES, estimate_value_count
from draftmark.model.fitting.settings import FittingSettings

_MAX_TIME_CORRELATION = 0.9


class ColumnRoles(NamedTuple):
    measures: tuple[str, ...]
    binned: tuple[str, ...]
    stratified: tuple[str, ...]
    omitted: tuple[str, ...]


def choose_roles(
    schema: TableSchema, pilot: dict[str, pa.Array], settings: FittingSettings, is_for_future_rows: bool
) -> ColumnRoles:
    """Where a role has a limit, the first columns of the table get it."""
    measures, binned, stratified, omitted = [], [], [], []
    for column in schema.columns:
        name, values = column.name, pilot[column.name]
        if column.is_dropped and name.startswith(LEARNED_NAME_PREFIX):  # Only a marker's summary is read.
            omitted.append(name)
        if column.is_dropped or name == schema.time_column:
            continue
        if is_category(schema, column):
            dictionary = Dictionary(pa.nulls(1, get_value_type(column)))
            value_count = estimate_value_count(np.bincount(dictionary.encode_values(values))[1:])
            if value_count <= settings.max_binned_value_count:
                binned.append(name)
            if name in schema.group_columns:
                continue
            mean_bytes = dictionary.values.nbytes / len(dictionary.values)
            if value_count <= min(settings.max_category_value_count, MAX_DICTIONARY_BYTES / max(mean_bytes, 1)):
                stratified.append(name)
            elif mean_bytes > MAX_MEAN_TEXT_BYTES:
                omitted.append(name)
        elif name.startswith(LEARNED_NAME_PREFIX):
            measures.append(name)
            if len(pc.unique(values.drop_null())) <= 1:  # Queries filter only on a learned condition.
                binned.append(name)
        elif column.storage_type is StorageType.BIGINT and not column.scale and is_identifier_name(column.public_name):
            if len(pc.unique(values)) <= MAX_SMALL_DOMAIN:
                binned.append(name)
        else:
            if not (is_for_future_rows and schema.time_column and _follows_time(values, pilot[schema.time_column])):
                binned.append(name)
            if column.storage_type is not StorageType.TIMESTAMP:
                measures.append(name)
    return ColumnRoles(
        tuple(measures[: settings.max_measure_count]),
        tuple(binned[: settings.max_binned_column_count]),
        (*schema.group_columns, *stratified[: settings.max_category_set_count]),
        tuple(omitted),
    )


def _follows_time(array: pa.Array, times: pa.Array) -> bool:
    """Return whether the ranks of `array` and `times` correlate so much that future rows would share one bin."""
    values, is_valid = read_numbers(array)
    ranks = [np.unique(each[is_valid], return_inverse=True)[1] for each in (values, read_numbers(times)[0])]
    return all(each.any() for each in ranks) and abs(np.corrcoef(ranks[0], ranks[1])[0, 1]) > _MAX_TIME_CORRELATION
