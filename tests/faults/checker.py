"""Checks a history against the safety rules in journal/fault-testing.md. It imports nothing from the product."""

import math
import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Hashable
from dataclasses import dataclass, field
from datetime import datetime, timedelta
from itertools import islice

import numpy as np

from tests.faults.dataset import EXPIRING_TABLE, LANES, RETENTION_S, TABLES
from tests.faults.history import NO_RESPONSE, RETRYABLE_STATUSES, Exchange, History, Query
from tests.faults.ledger import TableLedger

FRESHNESS_S = 30.0
MIN_COVERAGE = 0.95
MIN_JUDGED_CELL_COUNT = 1000  # Fewer cells fall below MIN_COVERAGE by chance, so their misses must also be significant.
_SIGNIFICANCE_LEVEL = 0.01
_RELATIVE_TOLERANCE = 1e-9  # Sums of doubles depend on the order of the additions.
_EXPIRY_SLACK_S = 5.0
_WATERMARK_PATTERN = re.compile(r"\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{6}Z")
_LANE_INDICES = {lane: index for index, lane in enumerate(LANES)}


@dataclass
class Verdict:
    violations: dict[str, list[str]] = field(default_factory=lambda: defaultdict(list))  # Messages, by rule.
    cell_counts: Counter[str] = field(default_factory=Counter)  # Estimates whose true value is known, by class.
    covered_counts: Counter[str] = field(default_factory=Counter)


class SafetyChecker:
    def __init__(self, history: History) -> None:
        self.verdict = Verdict()
        self.ledgers = {table: TableLedger(history, table) for table in TABLES}
        self._history = history
        self._gross_miss_names: set[str] = set()
        self._lane_misses: defaultdict[str, list[bool]] = defaultdict(list)  # The cells of a lane share a sample.

    def check_history(self) -> Verdict:
        self._check_errors()
        self._check_commands()
        self._check_acknowledgements()
        self._check_retention()
        self._check_watermark_order()
        for answer in self._history.answers:
            self._check_labels(answer)
        for table in TABLES:
            answers = [answer for answer in self._history.answers if answer.statement.table == table]
            self._check_batch_answers([answer for answer in answers if answer.statement.kind == "batches"], table)
            self._check_lane_answers([answer for answer in answers if answer.statement.kind != "batches"], table)
        for name, cell_count in self.verdict.cell_counts.items():
            covered_count = self.verdict.covered_counts[name]
            if covered_count < MIN_COVERAGE * cell_count and (
                cell_count >= MIN_JUDGED_CELL_COUNT
                or name in self._gross_miss_names
                or has_significant_misses(sum(self._lane_misses[name]), len(self._lane_misses[name]))
            ):
                message = f"{name}: {covered_count} of {cell_count} intervals hold the true value"
                self.verdict.violations["coverage"].append(message)
        return self.verdict

    def _report(self, rule: str, exchange: Exchange, message: str) -> None:
        context = f"at {exchange.sent_s - self._history.started_s:.2f} s through gateway {exchange.gateway_index}"
        if isinstance(exchange, Query):
            labels = [exchange.body.get(name) for name in ("watermark", "status", "lagging_shards", "retained_since")]
            context += f", {exchange.protocol} {exchange.statement} {exchange.options} -> {labels}"
        self.verdict.violations[rule].append(f"{message} ({context})")

    def _check_errors(self) -> None:
        """Every request is valid, so only a retryable error may refuse it."""
        for exchange in (*self._history.inserts, *self._history.queries):
            expected_status = 409 if getattr(exchange, "is_conflict", False) else 200
            if exchange.http_status in (expected_status, NO_RESPONSE) or self._is_as_of_expired(exchange):
                continue
            if exchange.http_status == 200:
                self._report("idempotency", exchange, "a used key with other rows was acknowledged")
            elif exchange.http_status not in RETRYABLE_STATUSES or not exchange.body["error"]["retryable"]:
                self._report("unexpected_error", exchange, f"HTTP {exchange.http_status}: {exchange.body}")

    def _is_as_of_expired(self, exchange: Exchange) -> bool:
        """Return whether the refusal blames retention, and the next answer on that table confirms it."""
        if not isinstance(exchange, Query) or "as_of" not in exchange.options:
            return False
        later_answers = (
            answer
            for answer in self._history.answers
            if answer.sent_s > exchange.received_s
            and answer.statement.table == exchange.statement.table
            and "as_of" not in answer.options
        )
        return (
            exchange.body["error"]["code"] in ("invalid_request", "22023")
            and "retention" in exchange.body["error"]["message"]
            and any(
                answer.body.get("retained_since", "") >= exchange.options["as_of"]
                for answer in islice(later_answers, 1)
            )
        )

    def _check_commands(self) -> None:
        for command in self._history.commands:
            if command.http_status == NO_RESPONSE or command.http_status in RETRYABLE_STATUSES:
                continue
            if command.http_status not in command.expected_statuses:
                message = f"got HTTP {command.http_status}, expected {command.expected_statuses}: {command.body}"
                self._report("catalog", command, f"{command.name} {message}")
            elif command.expected_values is not None and command.body["status"] != "partial":
                _, lows, highs = np.array(command.body["rows"], float).reshape(-1, 3).T
                values = np.array(command.expected_values)
                if np.isnan(lows).any() or (_is_below(values, lows) | _is_below(highs, values)).any():
                    self._report("catalog", command, f"{command.name} got {command.body}, expected {values}")

    def _check_retention(self) -> None:
        """Rows stay for RETENTION_S, and leave with their window: an eighth of that, or one tick, may be added."""
        ledger, answers = self.ledgers[EXPIRING_TABLE], self._history.answers
        # Windows end and expire only at published watermarks. An as_of can be any time between two of them.
        ticks = sorted({answer.body["watermark"] for answer in answers if "as_of" not in answer.options})
        previous_watermark, previous_retained_since = "", ""
        for answer in sorted(answers, key=lambda answer: answer.body["watermark"]):
            watermark, retained_since = answer.body["watermark"], answer.body.get("retained_since")
            if (retained_since is not None) != (answer.statement.table == EXPIRING_TABLE):
                self._report("retention", answer, "retained_since must be stated exactly for tables with retention")
            elif retained_since is not None:
                if retained_since > _subtract_seconds(watermark, RETENTION_S):
                    self._report("retention", answer, f"rows expired before they were {RETENTION_S} s old")
                is_due = ledger.watermarks <= _compute_expiry_bound(ticks, watermark)
                if len(overdue := np.flatnonzero(is_due & (ledger.watermarks > retained_since))):
                    self._report("retention", answer, f"batch {overdue[0]} should have expired")
                may_differ = watermark > previous_watermark and retained_since > previous_retained_since
                if retained_since != previous_retained_since and not may_differ:
                    message = f"retained_since was {previous_retained_since} at {previous_watermark}"
                    self._report("retention", answer, message)
                previous_watermark, previous_retained_since = watermark, retained_since

    def _check_acknowledgements(self) -> None:
        for insert in self._history.inserts:
            if insert.http_status != 200 or insert.is_conflict:
                continue
            ledger, batch_id, body = self.ledgers[insert.table], insert.batch_id, insert.body
            watermarks = [body["first_watermark"], body["watermark"]]
            is_valid = all(map(_WATERMARK_PATTERN.fullmatch, watermarks)) and watermarks == sorted(watermarks)
            if not is_valid or body["row_count"] != ledger.row_counts[batch_id]:
                self._report("acknowledgement", insert, f"{insert.table} batch {batch_id} got {body}")
            original = [str(ledger.first_watermarks[batch_id]), str(ledger.watermarks[batch_id])]
            if watermarks != original:
                self._report(
                    "idempotency", insert, f"{insert.table} batch {batch_id} got {original}, then {watermarks}"
                )

    def _check_watermark_order(self) -> None:
        """No answer, nor any shard in it, is older than in an answer received before its request was sent."""
        answers = [answer for answer in self._history.answers if "as_of" not in answer.options]
        shards = [None, *{shard for answer in answers for shard in answer.body["lagging_shards"]}]
        latest = dict.fromkeys(shards, "")
        events = [(answer.sent_s, False, answer) for answer in answers]
        events += [(answer.received_s, True, answer) for answer in answers]
        for _, is_response, answer in sorted(events, key=lambda event: event[:2]):
            for shard in shards:
                watermark = answer.body["lagging_shards"].get(shard, answer.body["watermark"]) or ""
                if is_response:
                    latest[shard] = max(latest[shard], watermark)
                elif watermark < latest[shard]:
                    self._report("watermark_order", answer, f"{shard or 'the answer'} is before {latest[shard]}")
                    break

    def _check_labels(self, answer: Query) -> None:
        options, ledger = answer.options, self.ledgers[answer.statement.table]
        watermark, status, lagging_shards = (answer.body[name] for name in ("watermark", "status", "lagging_shards"))
        is_valid = (
            _WATERMARK_PATTERN.fullmatch(watermark)
            and answer.body["confidence"] == 0.95
            and status in (("partial",) if lagging_shards else ("complete", "stale"))
            and all((value or "") <= watermark for value in lagging_shards.values())
            and options.get("min_watermark", "") <= watermark == options.get("as_of", watermark)
            and ("as_of" not in options or lagging_shards == options.get("lagging_shards", {}))
        )
        if not is_valid:
            self._report("labels", answer, "the labels contradict each other or the request")
        if status == "complete" and len(omitted := ledger.find_omitted_batches(watermark, answer.sent_s - FRESHNESS_S)):
            self._report("freshness", answer, f"batch {omitted[0]} was acknowledged over {FRESHNESS_S} s earlier")
        is_current_exact = options["mode"] == "exact" and "as_of" not in options
        if is_current_exact and len(omitted := ledger.find_omitted_batches(watermark, answer.sent_s)):
            self._report("freshness", answer, f"exact mode did not wait for acknowledged batch {omitted[0]}")

    def _check_batch_answers(self, answers: list[Query], table: str) -> None:
        """Compare the row count and checksum of each batch with what was sent, and with answers at other watermarks."""
        ledger = self.ledgers[table]
        batch_ids = np.arange(ledger.batch_count)
        previous_counts, previous_watermarks = np.zeros_like(batch_ids), np.full(len(batch_ids), "", "U27")
        for answer in sorted(answers, key=lambda answer: answer.body["watermark"]):
            rows = np.array(answer.body["rows"], np.int64).reshape(-1, 8)
            is_selected = (answer.statement.low <= batch_ids) & (batch_ids < answer.statement.high)
            if not np.isin(rows[:, 0], batch_ids[is_selected]).all() or len(set(rows[:, 0])) < len(rows):
                self._report("unexpected_rows", answer, "a batch_id is repeated, out of range or was never sent")
                continue
            if (rows[:, 1:4] != rows[:, [1]]).any() or (rows[:, 4:7] != rows[:, [4]]).any():
                self._report("labels", answer, "an exact answer has an interval of nonzero width")
            counts, checksums = np.zeros((2, ledger.batch_count), np.int64)
            counts[rows[:, 0]], checksums[rows[:, 0]] = rows[:, 1], rows[:, 4]
            is_required, is_allowed = ledger.get_batch_bounds(answer)
            failures = {
                "missing_rows": is_required & (counts < ledger.row_counts),
                "duplicate_rows": counts > ledger.row_counts,
                "unexpected_rows": ~is_allowed & (counts > 0),
                "changed_rows": (counts == ledger.row_counts) & (checksums != ledger.checksums),
            }
            if answer.body["status"] != "partial":
                is_same_watermark = previous_watermarks == answer.body["watermark"]
                is_comparable = is_selected & ledger.get_retention_masks(answer)[0]
                failures["repeatability"] = is_comparable & np.where(
                    is_same_watermark, counts != previous_counts, counts < previous_counts
                )
                previous_counts[is_comparable] = counts[is_comparable]
                previous_watermarks[is_comparable] = answer.body["watermark"]
            for rule, is_failing in failures.items():
                if len(failing_ids := np.flatnonzero(is_failing & is_selected)):
                    first = failing_ids[0]
                    message = (
                        f"{len(failing_ids)} batches; batch {first} has {counts[first]} of {ledger.row_counts[first]} "
                        f"rows, acknowledged with {ledger.first_watermarks[first]} to {ledger.watermarks[first]}"
                    )
                    self._report(rule, answer, message)

    def _check_lane_answers(self, answers: list[Query], table: str) -> None:
        """Exact answers go first: they give the true values where a batch spans the watermark or a shard lags."""
        ledger = self.ledgers[table]
        exact_totals: dict[Hashable, np.ndarray] = {}
        for answer in sorted(answers, key=lambda answer: answer.options["mode"] != "exact"):
            lanes = [row[0] for row in answer.body["rows"]]
            if not set(lanes) <= _LANE_INDICES.keys() or len(set(lanes)) < len(lanes):
                self._report("unexpected_rows", answer, "a lane is repeated or was never sent")
                continue
            is_exact, is_filtered = answer.options["mode"] == "exact", answer.statement.kind == "filtered"
            labels = (answer.body["watermark"], answer.body.get("retained_since"))
            key = (answer.statement, *labels, frozenset(answer.body["lagging_shards"].items()))
            minimum, maximum = (ledger.sum_lanes(answer.statement, mask) for mask in ledger.get_batch_bounds(answer))
            if key in exact_totals:
                minimum = maximum = exact_totals[key]
            values, lows, highs = _read_intervals(answer)
            if is_exact or not is_filtered:  # Models hold the row count of each lane exactly.
                columns = slice(2 if is_filtered else 1)
                for rule, is_failing in (
                    ("missing_rows", _is_below(highs[:, columns], minimum[:, columns])),
                    ("unexpected_rows", _is_below(maximum[:, columns], lows[:, columns])),
                ):
                    if is_failing.any():
                        lane, column = np.argwhere(is_failing)[0]
                        bounds = f"{minimum[lane, column]} to {maximum[lane, column]}"
                        self._report(rule, answer, f"{LANES[lane]} has {values[lane, column]}, expected {bounds}")
            if is_exact:
                exact_totals[key] = values[:, :2]
            elif is_filtered and np.array_equal(minimum, maximum):
                self._count_coverage(answer, lows, highs, minimum)

    def _count_coverage(self, answer: Query, lows: np.ndarray, highs: np.ndarray, totals: np.ndarray) -> None:
        has_rows = totals[:, 0] > 0
        counts, sums = totals[has_rows].T
        truths, lows, highs = np.stack([counts, sums, sums / counts], axis=1), lows[has_rows], highs[has_rows]
        is_covered = ~(_is_below(truths, lows) | _is_below(highs, truths))
        is_estimated = (lows < highs) | ~is_covered  # Values that are simply right would inflate the rate.
        name = f"{answer.options['mode']} {'partial' if answer.body['lagging_shards'] else 'whole'}"
        if (_is_below(truths, lows - (highs - lows) / 2) | _is_below(highs + (highs - lows) / 2, truths)).any():
            self._gross_miss_names.add(name)
        if is_estimated.any():
            self._lane_misses[name] += (~is_covered).any(axis=1)[is_estimated.any(axis=1)].tolist()
            self.verdict.cell_counts[name] += int(is_estimated.sum())
            self.verdict.covered_counts[name] += int((is_estimated & is_covered).sum())


def has_significant_misses(miss_count: int, lane_count: int) -> bool:
    """A one-sided binomial test against MIN_COVERAGE."""
    p_value = sum(
        math.comb(lane_count, count) * (1 - MIN_COVERAGE) ** count * MIN_COVERAGE ** (lane_count - count)
        for count in range(miss_count, lane_count + 1)
    )
    return p_value < _SIGNIFICANCE_LEVEL


def _compute_expiry_bound(ticks: list[str], watermark: str) -> str:
    """Return the stamp through which rows must have expired at `watermark`, given the sorted published `ticks`."""
    for delay_s in (RETENTION_S + _EXPIRY_SLACK_S, RETENTION_S / 8):
        if not (tick_count := bisect_right(ticks, watermark)):
            return ""
        watermark = _subtract_seconds(ticks[tick_count - 1], delay_s)
    return watermark


def _subtract_seconds(watermark: str, seconds: float) -> str:
    return f"{datetime.fromisoformat(watermark) - timedelta(seconds=seconds):%Y-%m-%dT%H:%M:%S.%fZ}"


def _is_below(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    return left < right * (1 - _RELATIVE_TOLERANCE)


def _read_intervals(answer: Query) -> np.ndarray:
    """Return the values, lows and highs, each of shape (lane, aggregate). A group that is not listed has zeros."""
    intervals = np.zeros((len(LANES), 9))
    for lane, *cells, _may_be_empty in answer.body["rows"]:
        intervals[_LANE_INDICES[lane], : len(cells)] = np.array(cells, float)
    intervals = intervals.reshape(-1, 3, 3)
    unbounded = np.array([0.0, -math.inf, math.inf])
    return np.where(np.isnan(intervals), unbounded, intervals).transpose(2, 0, 1)
