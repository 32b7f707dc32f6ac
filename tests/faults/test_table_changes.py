"""The check of DELETE accepts each legal count, and reports every other one."""

import pytest

from tests.faults.history import ChangeRequest
from tests.faults.table_changes import PARTS, ROWS_PER_PART, check_table_changes
from tests.faults.test_checker import create_exchange, create_history, format_watermark


@pytest.mark.parametrize(
    ("tick", "batch_counts", "is_legal"),
    [
        pytest.param(3, (2, 2, 2), True, id="before the DELETE"),
        pytest.param(6, (2, 2, 2), True, id="not yet applied"),
        pytest.param(6, (0, 2, 2), True, id="applied before it returns"),
        pytest.param(9, (1, 3, 3), True, id="applied"),
        pytest.param(3, (0, 2, 2), False, id="applied before it was sent"),
        pytest.param(6, (1, 2, 2), False, id="applied in part"),
        pytest.param(7, (2, 2, 2), False, id="not applied at its watermark"),
        pytest.param(9, (0, 3, 3), False, id="applied to a later batch"),
        pytest.param(9, (1, 1, 3), False, id="applied to another part"),
        pytest.param(9, (1, 3, 6), False, id="modelled twice"),
    ],
)
def test_counts_around_a_deletion(tick: int, batch_counts: tuple[int, ...], is_legal: bool) -> None:
    def create_change(kind: str, sent_s: int, change_tick: int, **fields: object) -> ChangeRequest:
        body = dict.fromkeys(("first_watermark", "watermark"), format_watermark(change_tick))
        return ChangeRequest(kind=kind, **fields, **create_exchange(sent_s, body))

    rows = [[part, count * ROWS_PER_PART] for part, count in zip(PARTS, batch_counts, strict=True) if count]
    body = {"rows": rows, "watermark": format_watermark(tick), "lagging_shards": {}}
    history = create_history(
        *(create_change("insert", each, each, batch_count=index + 1) for index, each in enumerate((1, 2, 8))),
        create_change("delete", 5, 7, batch_count=2, part=PARTS[0]),
        ChangeRequest(kind="model", **create_exchange(tick, body)),
    )
    assert [rule for rule, _ in check_table_changes(history)] == ([] if is_legal else ["deletion"])
