"""Chooses the columns that get sketches of their distinct values, and divides the bytes among them."""

import pyarrow as pa

from draftmark.catalog.column_roles import is_identifier_name
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.storage_types import StorageType
from draftmark.model.fitting.columns import read_arrays
from draftmark.model.fitting.plan import Plan, SketchPlan
from draftmark.model.fitting.resolutions import Budget
from draftmark.model.fitting.settings import FittingSettings
from draftmark.model.fitting.sketches import MAX_BUCKET_COUNT, MAX_CELL_COUNT, MAX_KEY_COUNT
from draftmark.model.synopsis.parts import Synopsis
from draftmark.model.synopsis.sketches import MAX_SKETCH_BYTES, NO_KEY_COLUMN
from draftmark.sql.time_zones import DAY_US

_FILE_SHARE, _KEYED_FILE_SHARE = 0.08, 0.03  # Of `FittingSettings.file_share`, for sets without and with keys.
_MANY_HOSTS_REPORT_SHARE = 0.1  # Of `FittingSettings.report_share`. Each reporter sends sketches of the full size.
_MIN_VALUE_COUNT = 1000  # In the pilot sample, unless the column is named like an identifier.
_MAX_SMALL_TABLE_ROW_COUNT = 16_000_000  # When its plan is made, which lasts until it has four times as many.
_MIN_COLUMN_COUNT, _MAX_COLUMN_COUNT = 3, 6  # The first get wider buckets if days do not fit.
_MAX_KEYED_COLUMN_COUNT, _MAX_KEYED_SET_COUNT = 2, 4  # Each set costs up to one library call per row.
_COUNTED_TYPES = (StorageType.BIGINT, StorageType.TEXT)


def _rank_columns(plan: Plan, counts: Synopsis, pilot: dict[str, pa.Array], is_settled: bool) -> list[str]:
    """Return the integer and text columns with many values, identifiers first.

    Ingest pays for identifiers, and while the table is small for the other columns whose values `plan` does not list.
    """
    schema, ranks, listed = counts.schema, {}, {name for each in plan.stratum_sets for name in each.columns}
    is_small = counts.row_count <= _MAX_SMALL_TABLE_ROW_COUNT
    for column in schema.columns:
        is_identifier = is_identifier_name(column.public_name)
        is_countable = column.storage_type in _COUNTED_TYPES and column.type is not ColumnType.NUMERIC
        is_affordable = is_settled or (is_identifier and column.name not in schema.group_columns)
        is_affordable = is_affordable or (is_small and column.name not in listed)
        if is_countable and is_affordable and not column.is_dropped:
            value_count = len(pilot[column.name].unique())
            if is_identifier or value_count >= _MIN_VALUE_COUNT:
                ranks[column.name] = is_identifier, value_count
    return sorted(ranks, key=ranks.__getitem__, reverse=True)


def _choose_keyed_sets(counts: Synopsis, names: list[str], cell_count: float) -> dict[tuple[str, str], int]:
    """Return the number of keys of each set that divides one of the identifiers `names` by a small group column."""
    sets: dict[tuple[str, str], int] = {}
    for key_column in counts.schema.group_columns:
        key_count = len(counts.dictionaries[key_column]) - 1
        if 1 < key_count <= MAX_KEY_COUNT and counts.schema.get_column(key_column).storage_type in _COUNTED_TYPES:
            for name in names:
                if len(sets) < _MAX_KEYED_SET_COUNT and sum(sets.values()) + key_count <= cell_count:
                    sets[name, key_column] = key_count
    return sets


def plan_sketches(
    plan: Plan, pilot: pa.Table, counts: Synopsis, budget: Budget, settings: FittingSettings
) -> tuple[SketchPlan, ...]:
    """`budget.duration` is in microseconds."""
    schema, is_full = counts.schema, budget.has_all_extremes
    arrays = read_arrays(schema, pilot)
    if not (names := _rank_columns(plan, counts, arrays, is_settled=not budget.window_row_count)):
        return ()
    raw_bytes = schema.raw_row_bytes * (budget.window_row_count or counts.row_count / budget.window_count)
    file_cell_count = settings.file_share * raw_bytes / MAX_SKETCH_BYTES
    cell_count, keyed_cell_count = _FILE_SHARE * file_cell_count, _KEYED_FILE_SHARE * file_cell_count * is_full
    identifiers = [
        name
        for name in names[:_MAX_KEYED_COLUMN_COUNT]
        if is_identifier_name(schema.get_column(name).public_name) and name not in schema.group_columns
    ]
    keyed_sets = _choose_keyed_sets(counts, identifiers, keyed_cell_count)
    cell_counts = {names: keyed_cell_count * count / sum(keyed_sets.values()) for names, count in keyed_sets.items()}
    daily_column_count = int(cell_count / (budget.duration / budget.window_count / DAY_US + 2))
    names = names[: min(max(daily_column_count, _MIN_COLUMN_COUNT), _MAX_COLUMN_COUNT)]
    cell_counts |= {(name, NO_KEY_COLUMN): max(cell_count / len(names), 1) for name in names}
    report_bytes = settings.report_share * (1 if is_full else _MANY_HOSTS_REPORT_SHARE) * schema.raw_row_bytes
    total_count = sum(cell_counts.values())
    return tuple(
        SketchPlan(
            *names,
            int(min(count, MAX_CELL_COUNT if names[1] else MAX_BUCKET_COUNT)),
            report_bytes * count / total_count,
        )
        for names, count in cell_counts.items()
    )


def get_sketch_file_share(plan: Plan, settings: FittingSettings) -> float:
    """Return the share of the raw bytes that the sketches of `plan` may take in files."""
    return settings.file_share * sum({_KEYED_FILE_SHARE if each.key_column else _FILE_SHARE for each in plan.sketches})
