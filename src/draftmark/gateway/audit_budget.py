"""The cluster's budget for audits that are too costly for the budget of one gateway."""

import random
import time

import msgspec

from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import AUDIT_BUDGET_KEY, decode_record, encode_record

MAX_SHARD_COST_S = 60.0

_PREFERRED_SHARD_COST_S = 0.5
_TAKEOVER_DELAY_S = 60.0


class _Reservation(msgspec.Struct, frozen=True):
    gateway_name: str
    start_time_s: float  # Since the epoch. Clocks that disagree only change the rate of audits.
    cost_s: float


def compute_acceptance_rate(cost_s: float, shard_count: int) -> float:
    """Costly audits are accepted in inverse proportion to their cost, so that they leave budget for the others."""
    return min(_PREFERRED_SHARD_COST_S * shard_count / cost_s, 1.0)


class SharedAuditBudget:
    """The gateway that spent it last has priority, so the evidence against a class accumulates in one process."""

    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._reservation: _Reservation | None = None
        self._revision = 0

    async def reserve_cost(self, cost_s: float) -> bool:
        """Return whether this gateway may start an audit of `cost_s` now."""
        acceptance_rate = compute_acceptance_rate(cost_s, len(self._context.topology.shards))
        if not self._is_available() or random.random() >= acceptance_rate:
            return False
        entry = await self._context.coordinator.read_entry(AUDIT_BUDGET_KEY)
        self._reservation = decode_record(entry.value, _Reservation) if entry else None
        self._revision = entry.revision if entry else 0
        return self._is_available() and await self._write_reservation(time.time(), cost_s)

    async def record_cost(self, cost_s: float) -> None:
        """Replace the predicted cost of the audit that this gateway has reserved by the measured one."""
        assert self._reservation is not None
        await self._write_reservation(self._reservation.start_time_s, cost_s)

    def _is_available(self) -> bool:
        if self._reservation is None:
            return True
        topology = self._context.topology
        delay_s = 0.0 if self._reservation.gateway_name == self._context.process_name else _TAKEOVER_DELAY_S
        elapsed_s = abs(time.time() - self._reservation.start_time_s) - delay_s
        return elapsed_s * topology.settings.audit_cores_per_shard * len(topology.shards) >= self._reservation.cost_s

    async def _write_reservation(self, start_time_s: float, cost_s: float) -> bool:
        reservation = _Reservation(self._context.process_name, start_time_s, cost_s)
        writes = {AUDIT_BUDGET_KEY: encode_record(reservation)}
        revision = await self._context.coordinator.commit_transaction({AUDIT_BUDGET_KEY: self._revision}, writes)
        if revision is not None:
            self._reservation, self._revision = reservation, revision
        return revision is not None
