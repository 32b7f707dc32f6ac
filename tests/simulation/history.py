"""Records what replicas commit and clients see, and checks each promise against that record."""

from collections import Counter

from draftmark.replication.messages import Position
from draftmark.replication.state import ReplicaState

Row = tuple[int, bytes]  # (tick, piece_id)
COMPLETENESS_LIMIT_S = 30.0


class InvariantError(AssertionError):
    pass


def check(condition: object, message: str) -> None:
    if not condition:
        raise InvariantError(message)


class History:
    def __init__(self) -> None:
        self.committed_epochs: dict[int, int] = {}  # By log index.
        self.acknowledgements: dict[bytes, tuple[int, float]] = {}  # (tick, time_s) by piece id.
        self.primaries: dict[int, tuple[str, int]] = {}  # (node id, incarnation) by epoch.
        self.served_tick = 0
        self.event_counts: Counter[str] = Counter()
        self._commit_indices: dict[int, int] = {}  # The highest in each epoch.
        self._closed_rows: dict[int, tuple[Row, ...]] = {}

    def record_primary(self, state: ReplicaState) -> None:
        owner = (state.node_id, state.incarnation)
        check(self.primaries.setdefault(state.epoch, owner) == owner, f"epoch {state.epoch} has two primaries")
        index = max((index for epoch, index in self._commit_indices.items() if epoch < state.epoch), default=0)
        if index > state.log.base.log_index:
            is_held = state.log.contains(Position(self.committed_epochs[index], index))
            check(is_held, f"the primary of epoch {state.epoch} lacks the committed entry at index {index}")

    def record_commit(self, state: ReplicaState, after_index: int) -> None:
        self._commit_indices[state.epoch] = max(state.commit_index, self._commit_indices.get(state.epoch, 0))
        for index in range(max(after_index + 1, state.log.base.log_index), state.commit_index + 1):
            epoch = state.log.get_position(index).epoch
            check(self.committed_epochs.setdefault(index, epoch) == epoch, f"two entries committed at index {index}")

    def record_acknowledgement(self, piece_id: bytes, tick: int, now_s: float) -> None:
        first_tick, _ = self.acknowledgements.setdefault(piece_id, (tick, now_s))
        check(first_tick == tick, f"piece {piece_id!r} was acknowledged with ticks {first_tick} and {tick}")

    def record_closed_tick(self, tick: int, rows: tuple[Row, ...]) -> None:
        check(self._closed_rows.setdefault(tick, rows) == rows, f"replicas disagree on the rows through tick {tick}")

    def record_answer(self, tick: int, is_complete: bool, arrived_at_s: float, tick_served_earlier: int) -> None:
        check(tick >= tick_served_earlier, f"watermark {tick} was served after watermark {tick_served_earlier}")
        self.served_tick = max(self.served_tick, tick)
        self.event_counts["complete answers" if is_complete else "stale answers"] += 1
        if is_complete:
            cutoff_s = arrived_at_s - COMPLETENESS_LIMIT_S
            omits_row = any(
                time_s < cutoff_s and row_tick > tick for row_tick, time_s in self.acknowledgements.values()
            )
            check(not omits_row, f"the complete answer at watermark {tick} omits a row older than 30 s")

    def check_final_rows(self, rows: tuple[Row, ...]) -> None:
        ticks = {piece_id: tick for tick, piece_id in rows}
        check(len(ticks) == len(rows), "a piece is stored twice")
        for piece_id, (tick, _) in self.acknowledgements.items():
            check(ticks.get(piece_id) == tick, f"acknowledged piece {piece_id!r} is lost or has another tick")
        for closed_tick, closed_rows in self._closed_rows.items():
            is_unchanged = tuple(row for row in rows if row[0] <= closed_tick) == closed_rows
            check(is_unchanged, f"the rows through closed tick {closed_tick} changed")
