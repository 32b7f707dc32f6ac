"""The notice that replaces the bounds without answer columns."""

import pyarrow as pa
import pytest

from draftmark.gateway.api import QueryResult
from draftmark.protocols.postgres.results import convert_answer


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([(True, False, True), (True, True, True)], "undecided in 1 rows, and elsewhere at most 0 from"),
        ([("a", None, None), ("b", "b", "b")], "undecided in 1 rows, and elsewhere at most 0 from"),
        ([(2.0, None, None), (None, 1.0, 3.0), (5.0, 4.0, 8.0)], "undecided in 2 rows, and elsewhere at most 3 from"),
        ([(2.0, 1.0, float("inf")), (5.0, 4.0, 5.0)], "undecided in 1 rows, and elsewhere at most 1 from"),
        ([(None, None, None), (5.0, 3.0, 5.0)], "within 2 of its estimate."),
    ],
)
def test_distance_of_the_unlisted_rows_names_the_undecided_ones(cells, expected):
    table = pa.table(list(map(pa.array, zip(*[cells[-1]] * 20, *cells, strict=True))), ["x", "x_low", "x_high"])
    (notice,) = convert_answer(QueryResult(table, "watermark", 0.95, bound_indices=(1, 2)), False).notices
    assert f"In the other rows, x is {expected}".encode() in notice
