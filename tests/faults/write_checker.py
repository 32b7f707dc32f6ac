"""Checks the reads of a table against the sequence of its writes. It imports nothing from the product."""

from collections import defaultdict
from collections.abc import Iterable
from typing import Literal, NamedTuple

Row = tuple[int, int]  # (id, value)


class Operation(NamedTuple):
    """A statement with all of its attempts.

    An "insert" stores each row from `min_count` to `max_count` times. An "upsert" or a "delete" is acknowledged if
    `min_count` is 1. Otherwise it may take effect at any time before the next acknowledged one.
    """

    scenario: str
    table: str
    kind: Literal["insert", "upsert", "delete", "read"]
    rows: tuple[Row, ...] | None  # None deletes every row.
    min_count: int = 1
    max_count: int = 1
    attempts: tuple[str, ...] = ()  # For the report.


def check_operations(operations: Iterable[Operation]) -> dict[str, list[str]]:
    """Return the violations by scenario."""
    tables: dict[str, dict[int, set[tuple[int, ...]]]] = defaultdict(lambda: defaultdict(lambda: {()}))
    attempts: dict[tuple[str, int], list[str]] = defaultdict(list)
    violations: dict[str, list[str]] = defaultdict(list)
    for operation in operations:
        states = tables[operation.table]  # By id, the sorted values that a read may return.
        if operation.kind == "read":
            values = defaultdict(list)
            for row_id, value in sorted(operation.rows):
                values[row_id].append(value)
            violations[operation.scenario] += [
                f"id {row_id} of {operation.table} has the values {values[row_id]}, expected one of "
                f"{sorted(states[row_id])} after {attempts[operation.table, row_id]}"
                for row_id in sorted({*values, *states})
                if tuple(values[row_id]) not in states[row_id]
            ]
            continue
        for row_id, value in [(each, 0) for each in states] if operation.rows is None else operation.rows:
            attempts[operation.table, row_id] += operation.attempts
            if operation.kind == "insert":
                counts = range(operation.min_count, operation.max_count + 1)
                states[row_id] = {tuple(sorted(old + (value,) * count)) for old in states[row_id] for count in counts}
            else:
                new_state = (value,) if operation.kind == "upsert" else ()
                states[row_id] = {new_state} | (set() if operation.min_count else states[row_id])
    return {scenario: messages for scenario, messages in violations.items() if messages}
