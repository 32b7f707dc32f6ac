"""The checker accepts a small correct history, and names the rule that each altered one violates."""

from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest

from tests.faults.catalog_workload import TABLE_CYCLE_END, USER_CYCLE_END
from tests.faults.checker import SafetyChecker, has_significant_misses
from tests.faults.dataset import BUCKET_COUNT, EXPIRING_TABLE, LANES, TABLES, Dataset, Statement
from tests.faults.history import Command, Event, Fault, Header, History, HistoryWriter, Insert, Query, read_history
from tests.faults.report import build_report

DATASET = Dataset(seed=3, mean_row_count=2000)
TABLE = TABLES[0]
RETRYABLE_ERROR = {"error": {"code": "unavailable", "message": "", "retryable": True}}


def format_watermark(tick: int) -> str:
    return f"2027-01-01T00:00:{tick:02d}.000000Z"


def create_exchange(sent_s: float, body: dict, http_status: int = 200) -> dict:
    return dict(gateway_index=0, sent_s=sent_s, received_s=sent_s + 0.5, http_status=http_status, body=body)


def create_insert(sent_s: float, batch_id: int, first_tick: int, last_tick: int, table: str = TABLE) -> Insert:
    body = {
        "row_count": DATASET.summarize_batch(table, batch_id).row_count,
        "first_watermark": format_watermark(first_tick),
        "watermark": format_watermark(last_tick),
    }
    return Insert(table=table, batch_id=batch_id, **create_exchange(sent_s, body))


def create_answer(
    sent_s: float,
    tick: int,
    batch_ids: list[int],
    kind: str = "batches",
    table: str = TABLE,
    options: dict | None = None,
    **labels: object,
) -> Query:
    """Return an answer that covers `batch_ids`. One that is repeated counts twice."""
    summaries = {batch_id: DATASET.summarize_batch(table, batch_id) for batch_id in batch_ids}
    totals = sum(summaries[batch_id].totals for batch_id in batch_ids).sum(axis=1)
    if kind == "batches":
        rows = [
            [batch_id, *np.repeat([summary.row_count, summary.checksum], 3) * batch_ids.count(batch_id)]
            for batch_id, summary in summaries.items()
        ]
    elif kind == "totals":
        rows = [[lane, count, count, count] for lane, (count, _) in zip(LANES, totals, strict=True)]
    else:
        factors = [1.0, 1.0, 1.0] if options else [1.01, 0.99, 1.03]
        rows = [
            [lane, *np.outer([count, cost, cost / count], factors).ravel()]
            for lane, (count, cost) in zip(LANES, totals, strict=True)
        ]
    body = {
        "rows": [[cell.item() if isinstance(cell, np.generic) else cell for cell in (*row, False)] for row in rows],
        "watermark": format_watermark(tick),
        "status": "partial" if "lagging_shards" in labels else "complete",
        "lagging_shards": {},
        "confidence": 0.95,
    }
    options = options or {"mode": "exact" if kind == "batches" else "model"}
    statement = Statement(kind, table, 0, BUCKET_COUNT)
    return Query(statement=statement, options=options, **create_exchange(sent_s, body | labels))


def create_history(*events: Event) -> History:
    """Batch 0 is at tick 1, batch 1 spans ticks 3 to 5, and batch 2 is at tick 8."""
    inserts = [create_insert(1, 0, 1, 1), create_insert(3, 1, 3, 5), create_insert(8, 2, 8, 8)]
    return History([Header(DATASET, gateway_count=1), *inserts, *events])


def list_violated_rules(*events: Event) -> list[str]:
    return sorted(SafetyChecker(create_history(*events)).check_history().violations)


def get_as_of_options(tick: int, **options: object) -> dict:
    return {"mode": "exact", "as_of": format_watermark(tick), **options}


def alter_answer(answer: Query, alter_rows: Callable[[list[list]], object]) -> Query:
    alter_rows(answer.body["rows"])
    return answer


def create_resend(http_status: int, body: dict, is_conflict: bool = False) -> Insert:
    return Insert(table=TABLE, batch_id=0, is_conflict=is_conflict, **create_exchange(9, body, http_status))


def create_command(http_status: int, rows: list | None = None, **expectations: object) -> Command:
    return Command(name="", **expectations, **create_exchange(9, {"rows": rows, "status": "complete"}, http_status))


def create_expiring_events(tick: int, retained_tick: int, batch_ids: list[int], kind: str = "batches") -> list[Event]:
    """Batch 0 is at tick 1 and batch 1 at tick 15, and tick 10 was served."""
    inserts = [create_insert(tick, index, tick, tick, EXPIRING_TABLE) for index, tick in enumerate((1, 15))]
    answer = create_answer(tick, tick, batch_ids, kind, EXPIRING_TABLE, retained_since=format_watermark(retained_tick))
    return [*inserts, create_answer(10, 10, [0, 1, 2]), answer]


def create_expiring_answer(sent_s: float, tick: int, retained_tick: int, batch_ids: list[int], **fields) -> Query:
    retained_since = format_watermark(retained_tick)
    return create_answer(sent_s, tick, batch_ids, "totals", EXPIRING_TABLE, retained_since=retained_since, **fields)


def create_retention_refusal(tick: int) -> Query:
    body = {"error": {"code": "invalid_request", "message": "retention has dropped the rows", "retryable": False}}
    statement = Statement("totals", EXPIRING_TABLE)
    return Query(statement=statement, options=get_as_of_options(tick), **create_exchange(24, body, 400))


LAGGING = {"shard-1": format_watermark(2)}
VALID_HISTORIES = {
    "complete answers": [create_answer(10, 9, [0, 1, 2], kind) for kind in ("batches", "totals", "filtered")],
    "a batch that spans the watermark is absent": [create_answer(6, 4, [0], "totals")],
    "a batch that spans the watermark is present": [create_answer(6, 4, [0, 1], "totals")],
    "an old watermark labelled stale": [create_answer(60, 2, [0], "totals", status="stale")],
    "an old watermark within 30 s": [create_answer(33, 2, [0], "totals")],
    "a lagging shard": [create_answer(60, 9, [0], "totals", lagging_shards=LAGGING)],
    "concurrent answers": [create_answer(10, 9, [0, 1, 2]), create_answer(10.4, 2, [0], "totals")],
    "as_of goes back": [create_answer(10, 9, [0, 1, 2]), create_answer(11, 2, [0], options=get_as_of_options(2))],
    "rows within their retention": create_expiring_events(20, 0, [0, 1]),
    "an expired batch": create_expiring_events(25, 2, [1]),
    "an expired as_of is refused": [*create_expiring_events(25, 2, [1]), create_retention_refusal(1)],
    "an as_of within a long tick": [
        *create_expiring_events(45, 2, [1]),
        create_answer(46, 19, [0, 1, 2], options=get_as_of_options(19)),
    ],
    "an as_of before the tick that expires a batch": [
        *create_expiring_events(45, 2, [1]),
        create_expiring_answer(46, 40, 0, [0, 1], options=get_as_of_options(40)),
    ],
    "expected outcomes": [
        create_command(404, expected_statuses=(404,)),
        create_command(503),
        create_command(200, [[9, 8, 10]], expected_values=[10]),
    ],
    "retries": [create_insert(9, 0, 1, 1), create_resend(503, RETRYABLE_ERROR), create_resend(409, {}, True)],
}
INVALID_HISTORIES = {
    "a lost batch": (["missing_rows"], [create_answer(10, 9, [0, 2])]),
    "a batch missing from the models": (["missing_rows"], [create_answer(10, 9, [0, 2], "totals")]),
    "a doubled batch": (["duplicate_rows"], [create_answer(10, 9, [0, 1, 1, 2])]),
    "a batch doubled in the models": (["unexpected_rows"], [create_answer(10, 9, [0, 1, 1, 2], "totals")]),
    "a batch before its first_watermark": (["unexpected_rows"], [create_answer(9, 6, [0, 1, 2], "totals")]),
    "a batch that was never sent": (["unexpected_rows"], [create_answer(10, 9, [0, 1, 2, 3])]),
    "a write into a served watermark": (["missing_rows"], [create_answer(6, 9, [0, 1], "totals")]),
    "an unlisted group": (["missing_rows"], [alter_answer(create_answer(10, 9, [0, 1, 2], "totals"), list.pop)]),
    "other rows": (
        ["changed_rows"],
        [alter_answer(create_answer(10, 9, [0, 1, 2]), lambda rows: rows[0].__setitem__(slice(4, 7), [1, 1, 1]))],
    ),
    "a partial answer without older rows": (
        ["missing_rows"],
        [create_answer(60, 9, [1, 2], "totals", lagging_shards=LAGGING)],
    ),
    "a partial answer that differs from its exact check": (
        ["missing_rows"],
        [
            create_answer(60, 9, [0], "totals", lagging_shards=LAGGING),
            create_answer(
                61, 9, [0, 2], "totals", options=get_as_of_options(9, lagging_shards=LAGGING), lagging_shards=LAGGING
            ),
        ],
    ),
    "two results at one watermark": (
        ["repeatability"],
        [create_answer(10 + index, 4, ids, options=get_as_of_options(4)) for index, ids in enumerate([[0], [0, 1]])],
    ),
    "an old watermark labelled complete": (["freshness"], [create_answer(34, 2, [0], "totals")]),
    "exact mode does not wait": (["freshness"], [create_answer(9, 6, [0, 1])]),
    "a regressing watermark": (["watermark_order"], [create_answer(10, 9, [0, 1, 2]), create_answer(11, 8, [0, 1, 2])]),
    "a regressing shard": (
        ["watermark_order"],
        [create_answer(10, 8, [0, 1, 2]), create_answer(11, 9, [0], "totals", lagging_shards=LAGGING)],
    ),
    "a lagging shard labelled complete": (
        ["labels"],
        [create_answer(10, 9, [0], "totals", lagging_shards=LAGGING, status="complete")],
    ),
    "as_of is ignored": (["labels"], [create_answer(10, 9, [0, 1, 2], options=get_as_of_options(2))]),
    "a retry with other watermarks": (["idempotency"], [create_insert(9, 0, 9, 9)]),
    "an acknowledged conflict": (["idempotency"], [create_resend(200, {}, is_conflict=True)]),
    "reversed watermarks": (["acknowledgement"], [create_insert(9, 3, 12, 11)]),
    "a retry refused for good": (["unexpected_error"], [create_resend(409, {"error": {"retryable": False}})]),
    "rows expire early": (["retention"], create_expiring_events(20, 2, [1])),
    "rows do not expire": (["retention"], create_expiring_events(36, 0, [0, 1])),
    "rows do not expire in a partial answer": (
        ["retention"],
        [
            *create_expiring_events(20, 0, [0, 1]),
            create_expiring_answer(36, 36, 0, [0, 1], lagging_shards={"shard-1": format_watermark(20)}),
        ],
    ),
    "rows from before a partial watermark do not expire": (
        ["retention"],
        [
            *create_expiring_events(45, 2, [1]),
            create_answer(19, 19, [0, 1, 2], "totals", lagging_shards={"shard-1": format_watermark(10)}),
        ],
    ),
    "rows expire early in an as_of": (
        ["retention"],
        [*create_expiring_events(25, 2, [1]), create_expiring_answer(26, 20, 2, [1], options=get_as_of_options(20))],
    ),
    "rows do not expire in an as_of": (
        ["retention"],
        [
            *create_expiring_events(45, 2, [1]),
            create_answer(36, 36, [0, 1, 2]),
            create_expiring_answer(46, 36, 0, [0, 1], options=get_as_of_options(36)),
        ],
    ),
    "an as_of has another retained_since than its watermark had": (
        ["retention"],
        [*create_expiring_events(25, 0, [0, 1]), create_expiring_answer(30, 25, 2, [1], options=get_as_of_options(25))],
    ),
    "expired rows return": (
        ["retention"],
        [*create_expiring_events(25, 2, [1]), create_expiring_answer(26, 26, 0, [0, 1])],
    ),
    "expired rows in a scan": (["unexpected_rows"], create_expiring_events(25, 2, [0, 1])),
    "expired rows in the models": (["unexpected_rows"], create_expiring_events(25, 2, [0, 1], "totals")),
    "retained rows missing from the models": (["missing_rows"], create_expiring_events(25, 0, [1], "totals")),
    "a retained as_of is refused": (
        ["unexpected_error"],
        [*create_expiring_events(25, 2, [1]), create_retention_refusal(3)],
    ),
    "a dropped table answers": (["catalog"], [create_command(200, expected_statuses=(404,))]),
    "wrong values after ADD COLUMN": (["catalog"], [create_command(200, [[9, 8, 10]], expected_values=[11])]),
    "intervals that miss": (["coverage"], [create_answer(10, 9, [0, 2], "filtered")]),
}


@pytest.mark.parametrize("name", VALID_HISTORIES)
def test_valid_history_passes(name: str) -> None:
    assert list_violated_rules(*VALID_HISTORIES[name]) == []


@pytest.mark.parametrize("name", INVALID_HISTORIES)
def test_invalid_history_violates_its_rule(name: str) -> None:
    expected_rules, events = INVALID_HISTORIES[name]
    assert list_violated_rules(*events) == expected_rules


def create_served_events() -> list[Event]:
    events: list[Event] = [create_insert(8, 0, 8, 8, table) for table in TABLES[1:]]
    events.append(Fault("kill-node", 7, 25, is_tolerated=True))
    events += [create_answer(10 + index, 29, [0, 1, 2], "filtered") for index in range(10)]
    for table, batch_ids in zip(TABLES, ([0, 1, 2], [0], [0]), strict=True):
        labels = {"retained_since": format_watermark(0)} if table == EXPIRING_TABLE else {}
        for kind in ("batches", "totals"):
            events.append(answer := create_answer(30, 29, batch_ids, kind, table, **labels))
            answer.is_final, answer.protocol = True, "postgres"
    for name in (TABLE_CYCLE_END, USER_CYCLE_END, *(f"OPTIMIZE TABLE {table}" for table in TABLES)):
        events.append(Command(name=name, **create_exchange(9, {}, 200)))
    return events


def test_history_with_progress_passes_after_a_round_trip(tmp_path: Path) -> None:
    history, writer = create_history(*create_served_events()), HistoryWriter(tmp_path / "history.jsonl")
    for event in (history.header, *history.inserts, *history.queries, *history.commands, *history.faults):
        writer.record_event(event)
    writer.close()
    assert build_report(read_history(tmp_path / "history.jsonl")).violations == {}


def test_refusing_everything_fails() -> None:
    events = [Header(DATASET, 1), create_resend(503, RETRYABLE_ERROR), Fault("kill-node", 7, 25, is_tolerated=True)]
    assert list(build_report(History(events)).violations) == ["progress"]


@pytest.mark.parametrize(
    ("events", "expected_message"),
    [
        (
            [Query(statement=Statement("totals", TABLE), options={"mode": "model"}, **create_exchange(9, {}, 0))] * 2,
            "outcomes of estimates",
        ),
        (
            [Insert(table=TABLE, batch_id=3, **create_exchange(9, {}, 0)), create_insert(31, 3, 30, 30)],
            "a batch took 22.5 s",
        ),
        ([Insert(table=TABLE, batch_id=3, **create_exchange(40, {}, 0))], "3 of 4 batches acknowledged"),
        (
            [
                Query(statement=Statement("totals", TABLE), options={"mode": "model"}, **create_exchange(9, {}, 0)),
                Fault("rolling-restart", 7, 25, is_tolerated=True, is_planned=True),
            ],
            "rolling-restart",
        ),
        (
            [
                Query(statement=Statement("totals", TABLE), options=get_as_of_options(8), **create_exchange(9, {}, 0)),
                Fault("cut-link", 7, 25, is_tolerated=True, is_degradation=True),
            ],
            "an exact scan failed",
        ),
        (
            [
                Query(statement=Statement("totals", TABLE), options={"mode": "exact"}, **create_exchange(9, {}, 0)),
                Fault("cut-link", 7, 25, is_tolerated=True, is_degradation=True),
            ],
            "an exact scan failed",
        ),
        ([Fault("cut-link", 7, 25, is_tolerated=True, is_degradation=True)], "no exact scan ran"),
        ([Fault("kill-all", 26, 28, is_tolerated=False)], "no new batch was visible"),
    ],
)
def test_missing_progress_is_reported(events: list[Event], expected_message: str) -> None:
    violations = build_report(create_history(*create_served_events(), *events)).violations
    assert list(violations) == ["progress"]
    assert [expected_message in message for message in violations["progress"]] == [True]


def test_misses_among_few_lanes_are_significant_only_beyond_chance():
    assert [has_significant_misses(count, 31) for count in (2, 5, 6)] == [False, False, True]
    assert not has_significant_misses(49, 999)


@pytest.mark.parametrize(
    ("lane_count", "answer_count", "factors", "expected_rules"),
    [
        (3, 1, (1.011, 1.001, 1.021), []),
        (3, 1, (1.1, 1.09, 1.11), ["coverage"]),  # Gross misses.
        (6, 1, (1.011, 1.001, 1.021), []),
        (7, 1, (1.011, 1.001, 1.021), ["coverage"]),  # Significant among 40 lanes.
        (3, 8, (1.011, 1.001, 1.021), []),
        (3, 9, (1.011, 1.001, 1.021), ["coverage"]),  # Not significant, but of 1,080 cells.
    ],
)
def test_shortfall_of_few_cells_must_be_gross_or_significant(lane_count, answer_count, factors, expected_rules):
    def shift_intervals(rows):
        for row in rows[:lane_count]:
            row[1:10] = np.outer(np.array(row[1:10:3]) / 1.01, factors).ravel().tolist()

    answer = alter_answer(create_answer(10, 9, [0, 1, 2], "filtered"), shift_intervals)
    assert list_violated_rules(*[answer] * answer_count) == expected_rules
