"""Chooses the idempotency key of an INSERT that has none, so that a repetition resumes an unacknowledged attempt.

An attempt has a record in the coordinator from before it stores a row until just before it reports success. Its
gateway renews the record, and marks it on a failure. The same user's same statement takes over a record that is
marked or no longer renewed, and with it the key.

A request's key is its id, unless the request has an assignment, which a takeover or a numbered retry writes. Every
write of an attempt compares the assignment's revision, which fences the earlier attempts. See journal/everyday-sql.md.
"""

import asyncio
import hashlib
import time
import uuid
from collections.abc import Awaitable, Callable
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from draftmark.coordinator.base import ABSENT_ENTRY, Coordinator, Snapshot, VersionedValue, delete_keys
from draftmark.coordinator.copies import UncopiedChangeError
from draftmark.coordinator.records import decode_record, encode_record
from draftmark.coordinator.table_records import INSERT_ATTEMPTS_PREFIX
from draftmark.errors import DraftmarkError, ErrorCode

LEASE_S = 5.0  # Only delays a takeover: the fence makes an early one safe.

_RERUN_SEPARATOR = "\0"
_RENEWAL_INTERVAL_S = 1.0
_POLL_INTERVAL_S = 0.1
_KEY_LIFETIME_S = 86_400  # The shards remember a key at least this long.


class AttemptRecord(msgspec.Struct, frozen=True):
    """The value of both a record and an assignment."""

    idempotency_key: str
    start_time_s: float  # Of the key's first attempt, since the Unix epoch.
    deletion_counts: dict[str, int]  # By table id, before that attempt.
    attempt_index: int = 0
    is_running: bool = True
    start_tick: int = 0  # The key's rows have later ticks. Release 0.5.0 ignores and omits it.


class SupersededError(DraftmarkError):
    def __init__(self) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, "another attempt of the same statement has taken over this one")


def format_statement_prefix(table_id: str, statement_digest: bytes) -> str:
    return f"{INSERT_ATTEMPTS_PREFIX}{table_id}/{statement_digest.hex()[:32]}/"


def append_rerun_id(request_attempt: tuple[str, int], rerun_id: str) -> tuple[str, int]:
    """Mark `request_attempt` as a repetition by the user, who may have replaced its rows since the last attempt.

    `InsertAttempt` ignores `rerun_id`, so rows are appended once. The idempotency key of an upsert derives from the
    whole request id, so each rerun stores its rows.
    """
    request_id, attempt_index = request_attempt
    return request_id + _RERUN_SEPARATOR + rerun_id, attempt_index


class InsertAttempt:
    def __init__(
        self,
        coordinator: Coordinator,
        statement_digest: bytes,
        deletion_counts: dict[str, int],
        request_attempt: tuple[str, int] | None,
        start_tick: int = 0,
    ) -> None:
        request_id, attempt_index = request_attempt or (uuid.uuid4().hex, 0)
        request_id, _, rerun_id = request_id.partition(_RERUN_SEPARATOR)
        name = hashlib.sha256(statement_digest + request_id.encode()).hexdigest()[:32]
        self._coordinator = coordinator
        self._table_prefix = f"{INSERT_ATTEMPTS_PREFIX}{next(iter(deletion_counts))}/"
        self._statement_prefix = format_statement_prefix(next(iter(deletion_counts)), statement_digest)
        self._record_key = self._statement_prefix + name
        self._assignment_key = self._get_assignment_key(self._record_key)
        self._fence: dict[str, int] = {}
        self.record = AttemptRecord(name, time.time(), deletion_counts, attempt_index, start_tick=start_tick)
        self.is_resumed = bool(rerun_id)  # Whether `record` has the key of an unacknowledged attempt.
        self.may_be_finished = False  # Whether the deletion of the record was sent.

    def _get_assignment_key(self, record_key: str) -> str:
        return f"{self._table_prefix}assignments/{record_key.removeprefix(self._statement_prefix)}"

    async def begin_attempt(self, is_key_used: Callable[[str], Awaitable[bool]], deadline: float) -> None:
        """Choose the key and write the record. If this raises, any record that it wrote expires with its lease."""
        await self._fence_earlier_attempts()
        first_entries = entries = await self._coordinator.read_prefix(self._statement_prefix)
        if own_entry := entries.get(self._record_key):
            self._adopt_record(decode_record(own_entry.value, AttemptRecord))
        elif entries and not (self.record.attempt_index and await is_key_used(self.record.idempotency_key)):
            # Whether a running attempt will be acknowledged is unknown until it ends.
            change_times = dict.fromkeys(entries.values(), time.monotonic())
            while not await self._take_over_any(entries, change_times):
                if first_entries.keys().isdisjoint(entries):
                    break
                if time.monotonic() > deadline + LEASE_S:
                    raise DraftmarkError(ErrorCode.UNAVAILABLE, "an equal INSERT has not ended within timeout_ms")
                await asyncio.sleep(_POLL_INTERVAL_S)
                entries = await self._coordinator.read_prefix(self._statement_prefix)
                change_times = {entry: change_times.get(entry, time.monotonic()) for entry in entries.values()}
            else:
                return
        await self._write_record(self.record)

    async def _fence_earlier_attempts(self) -> None:
        entry = await self._coordinator.read_entry(self._assignment_key)
        self._fence = {self._assignment_key: (entry or ABSENT_ENTRY).revision}
        if entry:
            assignment = decode_record(entry.value, AttemptRecord)
            if assignment.attempt_index >= self.record.attempt_index:
                raise SupersededError
            self.record = replace(assignment, attempt_index=self.record.attempt_index, is_running=True)
        if self.record.attempt_index:
            if not await self._commit_assignment(self.record, {}, {}):
                raise SupersededError
            await self._delete_expired_records()

    def _adopt_record(self, record: AttemptRecord) -> None:
        self.record, self.is_resumed = replace(record, attempt_index=self.record.attempt_index, is_running=True), True

    async def _take_over_any(self, entries: Snapshot, change_times: dict[VersionedValue, float]) -> bool:
        for key, entry in entries.items():
            other = decode_record(entry.value, AttemptRecord)
            if key == self._record_key or (other.is_running and time.monotonic() < change_times[entry] + LEASE_S):
                continue
            other_key = self._get_assignment_key(key)
            other_assignment = await self._coordinator.read_entry(other_key) or ABSENT_ENTRY
            if other_assignment.revision > entry.revision:  # A retry has begun. Its index must stay fenced.
                other = replace(other, attempt_index=decode_record(other_assignment.value, AttemptRecord).attempt_index)
            record = replace(other, attempt_index=self.record.attempt_index, is_running=True)
            # The other request's rows are now this one's, so its own retry needs a new key.
            reassignment = replace(self.record, idempotency_key=uuid.uuid4().hex, attempt_index=other.attempt_index)
            writes = {key: None, other_key: encode_record(reassignment), self._record_key: encode_record(record)}
            if await self._commit_assignment(
                record, {key: entry.revision, other_key: other_assignment.revision}, writes
            ):
                self._adopt_record(record)
                await self._delete_expired_records()
                return True
        return False

    async def _commit_assignment(
        self, record: AttemptRecord, expected: dict[str, int], writes: dict[str, bytes | None]
    ) -> bool:
        writes = {**writes, self._assignment_key: encode_record(record)}
        if revision := await self._coordinator.commit_transaction(self._fence | expected, writes):
            self._fence = {self._assignment_key: revision}
        return revision is not None

    async def _write_record(self, record: AttemptRecord | None) -> None:
        """The comparison of the record's revision keeps a delayed write from undoing a later one."""
        while True:
            entry = await self._coordinator.read_entry(self._record_key) or ABSENT_ENTRY
            writes = {self._record_key: encode_record(record) if record else None}
            self.may_be_finished |= record is None
            if await self._coordinator.commit_transaction({**self._fence, self._record_key: entry.revision}, writes):
                return
            assignment = await self._coordinator.read_entry(self._assignment_key) or ABSENT_ENTRY
            if assignment.revision != self._fence[self._assignment_key]:
                raise SupersededError

    async def run_renewals(self) -> None:
        while True:
            await asyncio.sleep(_RENEWAL_INTERVAL_S)
            with suppress(DraftmarkError):
                await self._write_record(self.record)

    async def finish_attempt(self, deadline: float) -> None:
        """Delete the record, after which the same statement stores its own rows."""
        while True:
            try:
                return await self._write_record(None)
            except UncopiedChangeError:  # The next statement will find no record, so this one must succeed.
                return
            except DraftmarkError as error:
                if isinstance(error, SupersededError) or time.monotonic() > deadline:
                    raise
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def record_failure(self) -> None:
        with suppress(SupersededError):
            await self._write_record(replace(self.record, is_running=False))
        await self._delete_expired_records()

    async def _delete_expired_records(self) -> None:
        with suppress(DraftmarkError):
            entries, min_time_s = await self._coordinator.read_prefix(self._table_prefix), time.time() - _KEY_LIFETIME_S
            times_s = {key: decode_record(entry.value, AttemptRecord).start_time_s for key, entry in entries.items()}
            await delete_keys(self._coordinator, [key for key, time_s in times_s.items() if time_s < min_time_s])
