"""Finite data sets, which continue past their end by repeating their rows at later times."""

from abc import abstractmethod

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.generator import DataProfile, RowGenerator
from draftmark.catalog.column_types import ColumnType
from draftmark.catalog.schema import TableSchema


class RepeatingGenerator(RowGenerator):
    """Row i + `total_row_count` is row i with `period_us` added to its timestamps and dates."""

    period_us: int

    @abstractmethod
    def generate_first_period(self, row_indices: np.ndarray) -> pa.Table:
        """Return `generate_rows` for `row_indices` under `total_row_count`."""

    def generate_rows(self, row_indices: np.ndarray) -> pa.Table:
        periods, offsets = np.divmod(row_indices, self.total_row_count)
        rows = self.generate_first_period(offsets)
        shifts = pa.array(periods * self.period_us, pa.duration("us"))
        columns = [pc.add(values, shifts) if pa.types.is_timestamp(values.type) else values for values in rows.columns]
        return pa.Table.from_arrays(columns, schema=rows.schema)


class StoredRowsGenerator(RepeatingGenerator):
    """The rows of an Arrow table whose text is dictionary-encoded, and which can be cast to `schema.to_arrow()`."""

    def __init__(self, seed: int, schema: TableSchema, rows: pa.Table, period_us: int, profile: DataProfile) -> None:
        self.seed = seed
        self.schema = schema
        self.total_row_count = len(rows)
        self.period_us = period_us
        self.profile = profile
        self._rows = rows.combine_chunks()
        text_names = [column.name for column in schema.columns if column.type is ColumnType.TEXT]
        self.dictionaries = {name: self._rows[name].chunk(0).dictionary for name in text_names}

    def generate_first_period(self, row_indices: np.ndarray) -> pa.Table:
        return self._rows.take(row_indices).cast(self.schema.to_arrow())
