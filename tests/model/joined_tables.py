"""Runs SQL on the models of a table "events" and on a lookup table "lookup", and compares it with exact scans."""

from typing import NamedTuple

import msgspec
import numpy as np

from draftmark.bench.accuracy import SmallTable
from tests.model.local_table import LocalTable
from tests.model.model_helpers import build_model_set, infer_table
from tests.sql.harness import list_rows


class Cell(NamedTuple):
    sql: str
    key: object
    expected: float
    estimate: float | None
    low: float | None
    high: float | None

    @property
    def miss_distance(self):
        """The distance from the interval to `expected`, in widths. NULL bounds claim nothing."""
        if self.low is None:
            return 0 if self.estimate is not None else np.inf
        distance = max(self.low - self.expected, self.expected - self.high) - 1e-9 * abs(self.expected)
        return max(distance, 0) / max(self.high - self.low, 1e-300)

    @property
    def relative_half_width(self):
        return (self.high - self.low) / 2 / abs(self.expected)


class JoinedTable(LocalTable):
    def __init__(self, state, columns, group_columns=(), lookup_columns=None):
        schema, rows = infer_table(columns, *group_columns)
        lookup_schema, lookup_rows = infer_table(lookup_columns or {"unused": [0]})
        lookup = SmallTable(msgspec.structs.replace(lookup_schema, name="lookup"), lookup_rows)
        super().__init__(schema, rows, build_model_set(schema, rows, state), (lookup,))

    def list_cells(self, sql):
        """`sql` selects one aggregate, and then at most one group key."""
        actual, expected = (
            {
                row[3] if len(row) > 3 else None: [None if value is None else float(value) for value in row[:3]]
                for row in list_rows(answer)
            }
            for answer in (self.answer_from_models(sql).table, self.answer_from_rows(sql).table)
        )
        return [Cell(sql, key, row[0], *actual[key]) for key, row in expected.items() if row[0] is not None]

    def assert_coverage(self, *statements):
        assert_cells_cover([cell for sql in statements for cell in self.list_cells(sql)])


def assert_cells_cover(cells):
    """At least 95% of `cells` must be covered, and at most one in 1,000 may miss by more than its interval's width."""
    misses = [cell for cell in cells if cell.miss_distance]
    gross_misses = [cell for cell in misses if cell.miss_distance > 1]
    assert len(gross_misses) <= len(cells) / 1000, gross_misses[:5]
    assert cells and len(misses) <= 0.05 * len(cells), (len(misses), len(cells), misses[:5])
