"""Producers that retry until acknowledged, a controller that closes ticks, and gateways that serve watermarks."""

import itertools
from functools import partial

from draftmark.catalog.schema import TableSchema
from draftmark.controller.cadence import choose_tick
from draftmark.gateway.watermark import ClockReading, FloorTracker, FreshnessTracker
from draftmark.storage.commands import AppendRows, CloseTick, Piece, RowsAppended, encode_entry
from draftmark.storage.shard_state import MAX_TICK
from tests.simulation.cluster import NODE_IDS, Cluster

_SCHEMA = TableSchema("t", ())
_MAX_PENDING_COUNT = 6


class Producer:
    def __init__(self, cluster: Cluster) -> None:
        self.pending_pieces: list[bytes] = []
        self._cluster = cluster
        self._numbers = itertools.count()

    def write_piece(self, node_id: str, piece_id: bytes | None = None) -> bytes:
        """Send a new piece, or `piece_id` again, once."""
        piece_id = piece_id or b"%d" % next(self._numbers)
        payload = encode_entry([AppendRows(_SCHEMA, [Piece(piece_id, MAX_TICK, 1)], [])])
        self._cluster.nodes[node_id].propose(payload, partial(self._handle_result, piece_id), is_awaited=False)
        return piece_id

    def run(self, until_s: float) -> None:
        """Keep writing, also to replicas that only believe that they are the primary."""
        cluster = self._cluster
        believers = [node_id for node_id, node in cluster.nodes.items() if node.replica and node.replica.primary]
        node_id = cluster.random.choice(believers or NODE_IDS)
        if self.pending_pieces and cluster.random.random() < 0.4:
            self.write_piece(node_id, cluster.random.choice(self.pending_pieces))
        elif len(self.pending_pieces) < _MAX_PENDING_COUNT and cluster.scheduler.now_s < until_s:
            self.pending_pieces.append(self.write_piece(node_id))
        cluster.scheduler.call_later(cluster.random.expovariate(6), self.run, until_s)

    def _handle_result(self, piece_id: bytes, result: RowsAppended) -> None:
        self._cluster.history.record_acknowledgement(piece_id, result.ticks[0], self._cluster.scheduler.now_s)
        if piece_id in self.pending_pieces and self._cluster.random.random() < 0.9:  # Otherwise the reply is lost.
            self.pending_pieces.remove(piece_id)


class Controller:
    """Publishes each closed tick to three coordinator members, which apply it after different delays."""

    def __init__(self, cluster: Cluster) -> None:
        self.issued_tick = 0
        self.published_tick = 0
        self.member_ticks = [0, 0, 0]
        self._cluster = cluster

    def run(self) -> None:
        cluster = self._cluster
        if cluster.is_coordinator_up:
            wall_time_us = int((cluster.scheduler.now_s + cluster.random.choice((0, 0, 0, -120, 120))) * 1e6)
            tick = self.issued_tick = choose_tick(self.issued_tick, wall_time_us, 1_000_000)
            if node := cluster.nodes.get(cluster.record.primary):
                node.propose(encode_entry([CloseTick(tick)]), lambda _: self._publish_tick(tick))
        cluster.scheduler.call_later(1.0, self.run)

    def _publish_tick(self, tick: int) -> None:
        self.published_tick = max(self.published_tick, tick)
        for member in range(3):
            self._cluster.scheduler.call_later(self._cluster.random.expovariate(2), self._apply_tick, member, tick)

    def _apply_tick(self, member: int, tick: int) -> None:
        self.member_ticks[member] = max(self.member_ticks[member], tick)


class Gateway:
    def __init__(self, cluster: Cluster, controller: Controller) -> None:
        self._cluster = cluster
        self._controller = controller
        self._wall_offset_s = 0.0
        self._restart()

    def _restart(self) -> None:
        self._floor = FloorTracker()
        self._freshness = FreshnessTracker()
        self._loaded_ticks: list[int] = []

    def run(self) -> None:
        cluster, controller = self._cluster, self._controller
        if cluster.random.random() < 0.02:
            self._restart()
        if cluster.random.random() < 0.05:
            self._wall_offset_s = cluster.random.uniform(-300, 300)
        if cluster.is_coordinator_up:
            self._freshness.record_read(controller.issued_tick, self._read_clock())
            self._loaded_ticks = [*self._loaded_ticks[-3:], cluster.random.choice(controller.member_ticks)]
            first, second = cluster.random.sample(range(3), 2)
            query = (cluster.scheduler.now_s, cluster.history.served_tick, controller.member_ticks[first], second)
            cluster.scheduler.call_later(cluster.random.expovariate(20), self._answer_query, *query)
        cluster.scheduler.call_later(cluster.random.expovariate(2), self.run)

    def _answer_query(self, arrived_at_s: float, tick_served_earlier: int, first_tick: int, second_member: int) -> None:
        floor_tick = self._floor.record_majority([first_tick, self._controller.member_ticks[second_member]])
        servable_ticks = [tick for tick in self._loaded_ticks if self._floor.is_servable(tick, floor_tick)]
        if servable_ticks:
            tick = max(servable_ticks)
            is_complete = self._freshness.is_fresh(tick, self._read_clock())
            self._cluster.history.record_answer(tick, is_complete, arrived_at_s, tick_served_earlier)

    def _read_clock(self) -> ClockReading:
        return ClockReading(self._cluster.scheduler.now_s, self._cluster.scheduler.now_s + self._wall_offset_s)
