"""Checks that the cluster kept serving, so that refusing everything fails, and measures each fault's cost."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import product
from typing import NamedTuple

import numpy as np

from tests.faults.catalog_workload import TABLE_CYCLE_END, USER_CYCLE_END
from tests.faults.checker import Verdict
from tests.faults.dataset import TABLES
from tests.faults.history import NO_RESPONSE, RETRYABLE_STATUSES, Fault, History, Query
from tests.faults.ledger import TableLedger

MIN_COMPLETE_SHARE = 0.9
MIN_ESTIMATED_CELL_COUNT = 1000
RECOVERY_TIMEOUT_S = 60.0
FAILOVER_TIMEOUT_S = 10.0  # Twice the target, since the test may share its cores.
VISIBILITY_TIMEOUT_S = 15.0  # Through a cut link or a slow disk.


class FaultCost(NamedTuple):
    """Requests through a gateway that a tolerated fault affects directly are left out."""

    max_write_s: float  # The longest time from the first attempt to the acknowledgement.
    max_visibility_s: float  # The longest time from an acknowledgement to an answer that covers the batch.
    query_count: int
    statuses: Counter[str]
    median_query_ms: float
    p99_query_ms: float
    max_scan_s: float  # The slowest exact query with `as_of`, which waits for no tick. Infinite if one failed.
    max_exact_s: float  # The same with or without `as_of`.
    incomplete_model_count: int  # Queries in `model` mode that failed or were not `complete`.


def check_progress(history: History, ledgers: dict[str, TableLedger], verdict: Verdict) -> Iterator[str]:
    for table, ledger in ledgers.items():
        if not ledger.batch_count or np.isinf(ledger.acknowledged_s).any():
            yield f"{table}: {np.isfinite(ledger.acknowledged_s).sum()} of {ledger.batch_count} batches acknowledged"
    final_answers = {
        (answer.gateway_index, answer.statement.table, answer.options["mode"])
        for answer in history.answers
        if answer.is_final and answer.body["status"] == "complete" and "as_of" not in answer.options
    }
    if missing := set(product(range(history.header.gateway_count), TABLES, ("exact", "model"))) - final_answers:
        yield f"no complete final answer for (gateway, table, mode) in {sorted(missing)}"
    answered_names = {command.name for command in history.commands if command.http_status in command.expected_statuses}
    for name in (TABLE_CYCLE_END, USER_CYCLE_END, *(f"OPTIMIZE TABLE {name}" for name in TABLES)):
        if name not in answered_names:
            yield f"{name} never had its expected outcome"
    if not any(answer.protocol == "postgres" for answer in history.answers):
        yield "no PostgreSQL client got an answer"
    if (cell_count := verdict.cell_counts.total()) < MIN_ESTIMATED_CELL_COUNT:
        yield f"{cell_count} estimated cells were checked, expected {MIN_ESTIMATED_CELL_COUNT}"
    for fault in history.faults:
        name = f"{fault.name} at {fault.started_s - history.started_s:.1f} s"
        if _find_visible_write_s(history, ledgers, fault.started_s) > fault.ended_s + RECOVERY_TIMEOUT_S:
            yield f"{name}: no new batch was visible within {RECOVERY_TIMEOUT_S} s of its end"
        if not fault.is_tolerated:
            continue
        cost = measure_fault(history, ledgers, fault)
        if cost.statuses["complete"] < (1 if fault.is_planned else MIN_COMPLETE_SHARE) * max(cost.query_count, 1):
            yield f"{name}: the outcomes of estimates were {dict(cost.statuses)}"
        if fault.is_degradation and cost.incomplete_model_count:
            yield f"{name}: {cost.incomplete_model_count} model answers were not complete: {dict(cost.statuses)}"
        if fault.is_degradation and cost.max_visibility_s > VISIBILITY_TIMEOUT_S:
            yield f"{name}: a batch was visible after {cost.max_visibility_s:.1f} s, expected {VISIBILITY_TIMEOUT_S} s"
        if fault.is_degradation and np.isinf(cost.max_exact_s):
            yield f"{name}: an exact scan failed or timed out"
        elif fault.is_degradation and np.isnan(cost.max_exact_s):
            yield f"{name}: no exact scan ran"
        if cost.max_write_s > FAILOVER_TIMEOUT_S:
            yield f"{name}: a batch took {cost.max_write_s:.1f} s, expected at most {FAILOVER_TIMEOUT_S} s"


def measure_fault(history: History, ledgers: dict[str, TableLedger], fault: Fault) -> FaultCost:
    excluded_gateways = fault.gateway_indices if fault.is_tolerated else ()
    served = [query for query in history.queries if query.gateway_index not in excluded_gateways]
    queries = [query for query in served if _is_estimate(query) and fault.started_s <= query.sent_s < fault.ended_s]
    exact_queries = [
        query
        for query in served
        if query.options["mode"] == "exact" and fault.started_s < query.received_s and query.sent_s < fault.ended_s
    ]
    latencies_ms = [1000 * (query.received_s - query.sent_s) for query in queries] or [np.nan]
    statuses = Counter(query.body.get("status") or f"http {query.http_status}" for query in queries)
    write_times_s, visibility_times_s = [0.0], [0.0]
    for table, ledger in ledgers.items():
        is_selected = (ledger.sent_s < fault.ended_s) & (ledger.sent_s > fault.started_s - 0.5)
        visible_s = _compute_visible_times_s(history, ledger)
        is_acknowledged = is_selected & np.isfinite(ledger.acknowledged_s)
        visibility_times_s += list(visible_s[is_acknowledged] - ledger.acknowledged_s[is_acknowledged])
        for insert in history.inserts:
            if insert.table == table and insert.gateway_index in excluded_gateways:
                is_selected[insert.batch_id] &= insert.sent_s > ledger.acknowledged_s[insert.batch_id]
        write_times_s += list(ledger.acknowledged_s[is_selected] - ledger.sent_s[is_selected])
    median_ms, p99_ms = np.percentile(latencies_ms, [50, 99])
    return FaultCost(
        max(write_times_s),
        max(visibility_times_s),
        len(queries),
        statuses,
        median_ms,
        p99_ms,
        max_scan_s=_find_max_duration_s(query for query in exact_queries if "as_of" in query.options),
        max_exact_s=_find_max_duration_s(exact_queries),
        incomplete_model_count=sum(
            query.options["mode"] == "model" and query.body.get("status") != "complete" for query in queries
        ),
    )


def _find_max_duration_s(queries: Iterable[Query]) -> float:
    durations_s = (
        np.inf if query.http_status in (NO_RESPONSE, *RETRYABLE_STATUSES) else query.received_s - query.sent_s
        for query in queries
    )
    return max(durations_s, default=np.nan)


def _is_estimate(query: Query) -> bool:
    return query.options["mode"] != "exact" and "min_watermark" not in query.options


def _compute_visible_times_s(history: History, ledger: TableLedger) -> np.ndarray:
    """Return, per batch, when a client first received a watermark that covers it on every shard."""
    answers = [answer for answer in history.answers if answer.body["status"] != "partial"]
    answers.sort(key=lambda answer: answer.body["watermark"])
    times_s = np.minimum.accumulate([np.inf, *(answer.received_s for answer in reversed(answers))])[::-1]
    watermarks = np.array([answer.body["watermark"] for answer in answers], "U27")
    return times_s[np.searchsorted(watermarks, ledger.watermarks)]


def _find_visible_write_s(history: History, ledgers: dict[str, TableLedger], after_s: float) -> float:
    """Return when every table first showed a batch that was sent after `after_s`."""
    return max(
        _compute_visible_times_s(history, ledger)[ledger.sent_s > after_s].min(initial=np.inf)
        for ledger in ledgers.values()
    )
