"""The interface shared by the benchmark data sets."""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from types import MappingProxyType

import numpy as np
import pyarrow as pa

from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.column_values import decode_values
from draftmark.catalog.schema import Column, TableSchema

SECOND_US = 1_000_000
MINUTE_US = 60 * SECOND_US
HOUR_US = 60 * MINUTE_US
DAY_US = 24 * HOUR_US
START_TIME_US = 1_799_020_800_000_000  # 2027-01-04T00:00:00Z


@dataclass(frozen=True)
class Incident:
    """A time range in which the rows with these values of the first group column have another distribution."""

    keys: tuple[str | int, ...]
    start_us: int
    end_us: int


@dataclass(frozen=True)
class Interaction:
    """The distribution of `measure` changes where each column of `thresholds` crosses its value."""

    thresholds: tuple[tuple[str, float], ...]
    measure: str


@dataclass(frozen=True)
class DataProfile:
    """The features of a data set that the query mixes target and cannot infer from a sample of rows."""

    incidents: tuple[Incident, ...] = ()
    three_way_interactions: tuple[Interaction, ...] = ()
    steps: tuple[Interaction, ...] = ()
    time_bucket_unit: str = "hour"
    identifier_columns: tuple[str, ...] = ()  # Numeric columns that are not quantities.


class RowGenerator(ABC):
    """A table in which each row is a pure function of the seed and its row index.

    The row index is the order of arrival. `total_row_count` rows span the data set's nominal duration, and the rows
    continue at the same rate past it.
    """

    seed: int
    total_row_count: int
    schema: TableSchema
    profile: DataProfile
    dictionaries: dict[str, pa.Array]  # Every value that each TEXT column can have.
    # Small tables of text that queries join, by the suffix that their name adds to `schema.name`.
    lookup_tables: Mapping[str, pa.Table] = MappingProxyType({})

    @abstractmethod
    def generate_rows(self, row_indices: np.ndarray) -> pa.Table:
        """Return the rows with the int64 `row_indices`, typed as `schema.to_arrow()`. Thread-safe."""

    def generate_batch(self, first_row: int, row_count: int) -> pa.Table:
        return self.generate_rows(np.arange(first_row, first_row + row_count, dtype=np.int64))

    def generate_sql_batch(self, first_row: int, row_count: int) -> pa.Table:
        """Return `generate_batch` as a client would send it, with booleans, dates and decimals."""
        return convert_to_sql_types(self.schema, self.generate_batch(first_row, row_count))

    def sample_rows(self, sample_count: int, row_count: int | None = None) -> pa.Table:
        """Return up to `sample_count` evenly spaced rows of the first `row_count`, by default of the whole data set."""
        row_count = row_count or self.total_row_count
        return self.generate_rows(np.linspace(0, row_count - 1, min(sample_count, row_count)).astype(np.int64))

    @property
    def create_table_sql(self) -> str:
        return format_create_table(self.schema)


def format_create_table(schema: TableSchema, more_definitions: Sequence[str] = (), **more_options: str) -> str:
    columns = ", ".join([*(f"{column.name} {column.type_name}" for column in schema.columns), *more_definitions])
    options = {
        "time_column": schema.time_column,
        "group_columns": ",".join(schema.group_columns),
        "placement": schema.placement,
        **more_options,
    }
    assignments = ", ".join(f"{name} = '{value}'" for name, value in options.items() if value)
    return f"CREATE TABLE {schema.name} ({columns}) WITH ({assignments})"


def convert_to_sql_types(schema: TableSchema, rows: pa.Table) -> pa.Table:
    return pa.table({column.name: _decode_column(column, rows[column.name]) for column in schema.columns})


def _decode_column(column: Column, values: pa.ChunkedArray) -> pa.ChunkedArray | pa.Array:
    return values if column.type is ColumnType.TEXT else decode_values(column, values.combine_chunks())


def build_schema(name: str, column_types: Mapping[str, ColumnType], group_columns: tuple[str, ...]) -> TableSchema:
    """Return a key-placed schema whose first column is the time column. NUMERIC is NUMERIC(15, 2)."""
    columns = tuple(
        Column(*item, precision=15, scale=2) if item[1] is ColumnType.NUMERIC else Column(*item)
        for item in column_types.items()
    )
    return TableSchema(name, columns, name, columns[0].name, group_columns, placement="key")


def build_text_array(codes: np.ndarray, dictionary: pa.Array, null_mask: np.ndarray | None = None) -> pa.Array:
    """Dictionary-encode int32 `codes`. Small batches get a compacted dictionary, or it would dominate their size."""
    if len(codes) < 8 * len(dictionary):
        is_used = np.zeros(len(dictionary), np.bool_)
        is_used[codes] = True
        codes = (np.cumsum(is_used, dtype=np.int32) - 1)[codes]
        dictionary = dictionary.filter(pa.array(is_used))
    return pa.DictionaryArray.from_arrays(build_nullable_array(codes, null_mask), dictionary, safe=False)


def build_nullable_array(values: np.ndarray, null_mask: np.ndarray | None) -> pa.Array:
    """Wrap `values` without a copy; `pa.array(values, mask=...)` is several times slower."""
    validity = None if null_mask is None else pa.py_buffer(np.packbits(~null_mask, bitorder="little"))
    return pa.Array.from_buffers(pa.from_numpy_dtype(values.dtype), len(values), [validity, pa.py_buffer(values)])


class ArrivalCurve:
    """Maps row indices to arrival times, given relative arrival rates per minute that repeat periodically."""

    def __init__(self, minute_rates: np.ndarray, duration_hours: int, total_row_count: int) -> None:
        cumulative_rates = np.concatenate([[0.0], np.cumsum(minute_rates)])
        self._cumulative_rows = cumulative_rates * (total_row_count / cumulative_rates[duration_hours * 60])
        self._hours = np.arange(len(cumulative_rates)) / 60

    def compute_hours(self, row_indices: np.ndarray) -> np.ndarray:
        """Return the arrival time of each row, in hours since START_TIME_US."""
        periods = np.floor(row_indices / self._cumulative_rows[-1])
        offsets = row_indices - periods * self._cumulative_rows[-1]
        return np.interp(offsets, self._cumulative_rows, self._hours) + periods * self._hours[-1]


def convert_hours_to_us(hours: float) -> int:
    return START_TIME_US + int(hours * HOUR_US)
