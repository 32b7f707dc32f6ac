"""Runs every check on a history and formats the result."""

from collections import Counter
from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

from tests.faults.checker import SafetyChecker
from tests.faults.history import History
from tests.faults.progress import check_progress, measure_fault
from tests.faults.table_changes import check_table_changes

_MAX_EXAMPLE_COUNT = 3


class Report(NamedTuple):
    violations: dict[str, list[str]]  # Messages, by rule.
    text: str


def build_report(history: History, recovery_errors: Sequence[str] = ()) -> Report:
    checker = SafetyChecker(history)
    verdict, ledgers = checker.check_history(), checker.ledgers
    for message in (*recovery_errors, *check_progress(history, ledgers, verdict)):
        verdict.violations["progress"].append(message)
    for rule, message in check_table_changes(history):
        verdict.violations[rule].append(message)
    changes = Counter(f"{request.kind} {request.http_status}" for request in history.change_requests)
    batch_count = sum(ledger.batch_count for ledger in ledgers.values())
    row_count = sum(ledger.row_counts.sum() for ledger in ledgers.values())
    outcomes = Counter(
        f"{'as_of' if 'as_of' in query.options else query.options['mode']} {query.body.get('status', 'failed')}"
        for query in history.queries
    )
    commands = Counter(f"{command.name.split()[0]} {command.http_status}" for command in history.commands)
    postgres_statuses = Counter(query.http_status for query in history.queries if query.protocol == "postgres")
    send_times_s = sorted(query.sent_s for query in history.queries if not query.is_final)
    max_gap_s = max((later - earlier for earlier, later in pairwise(send_times_s)), default=0.0)
    lines = [
        f"{row_count:,} rows in {batch_count:,} batches",
        f"longest gap between queries: {max_gap_s:.1f} s (over 1 s means that the client itself stalled)",
        f"inserts by HTTP status: {_format_counts(Counter(insert.http_status for insert in history.inserts))}",
        f"other requests by HTTP status: {_format_counts(commands)}",
        f"requests on the changing table by HTTP status: {_format_counts(changes)}",
        f"PostgreSQL queries by equivalent HTTP status: {_format_counts(postgres_statuses)}",
        f"{len(history.queries):,} queries: {_format_counts(outcomes)}",
        *(
            f"coverage, {name}: {verdict.covered_counts[name] / cell_count:.2%} of {cell_count:,} cells"
            for name, cell_count in sorted(verdict.cell_counts.items())
        ),
        f"{'fault':38} start s length s write s visible s  scan s exact s  p50 ms  p99 ms  estimates",
    ]
    for fault in history.faults:
        cost = measure_fault(history, ledgers, fault)
        lines.append(
            f"{fault.name:38}{fault.started_s - history.started_s:8.1f}{fault.ended_s - fault.started_s:9.1f}"
            f"{cost.max_write_s:8.1f}{cost.max_visibility_s:10.1f}{cost.max_scan_s:8.1f}{cost.max_exact_s:8.1f}"
            f"{cost.median_query_ms:8.1f}{cost.p99_query_ms:8.1f}  {_format_counts(cost.statuses)}"
        )
    for rule, messages in sorted(verdict.violations.items()):
        lines.append(f"VIOLATION {rule}, {len(messages)} times")
        lines += [f"  {message}" for message in messages[:_MAX_EXAMPLE_COUNT]]
    lines.append("FAILED" if verdict.violations else "PASSED")
    return Report(dict(verdict.violations), "\n".join(lines))


def _format_counts(counts: Counter) -> str:
    return ", ".join(f"{name}: {count}" for name, count in sorted(counts.items()))
