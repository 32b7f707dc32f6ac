"""The simulated network and coordinator, and the nodes that they connect."""

import random
from collections.abc import Callable
from dataclasses import dataclass

from draftmark.coordinator.records import EpochRecord
from draftmark.gateway.silence_monitor import CHECK_INTERVAL_S
from draftmark.replication.membership import can_replace_record
from draftmark.replication.messages import Message
from tests.simulation.history import History, check
from tests.simulation.node import Node
from tests.simulation.scheduler import Scheduler

NODE_IDS = ("a", "b", "c", "d", "e")


@dataclass
class Conditions:
    loss_probability: float = 0.0
    duplication_probability: float = 0.0
    long_delay_probability: float = 0.0  # Of a message, a coordinator write or a watch event.
    mean_delay_s: float = 0.001
    is_ordered: bool = True  # Whether messages without a long delay keep their order, as on TCP.
    mean_sync_s: float = 0.005
    checkpoint_probability: float = 0.05  # Per timer event.
    full_wal_probability: float = 0.0  # That a compaction drops entries that a peer lacks.


class Cluster:
    def __init__(self, seed: int, target: tuple[str, ...] = NODE_IDS[:3]) -> None:
        self.random = random.Random(seed)
        self.scheduler = Scheduler()
        self.history = History()
        self.conditions = Conditions()
        self.record = EpochRecord(shard_id=0)
        self.target = target
        self.topology_version = 0
        self.is_coordinator_up = True
        self.blocked_links: set[tuple[str, str]] = set()
        self.drop_message: Callable[[str, str, Message], bool] = lambda sender, recipient, message: False
        self.handle_transition: Callable[[], None] = lambda: None  # At a new epoch record or a first commit.
        self.nodes = {node_id: Node(self, node_id) for node_id in NODE_IDS}
        self._link_free_at_s: dict[tuple[str, str], float] = {}
        for node in self.nodes.values():
            node.start()
        self._resume_watches()

    def is_connected(self, sender: str, recipient: str) -> bool:
        return (sender, recipient) not in self.blocked_links

    def is_coordinator_reachable(self, node: Node) -> bool:
        return self.is_coordinator_up and node.reaches_coordinator

    def isolate_node(self, node_id: str, can_send: bool = False, can_receive: bool = False) -> None:
        self.blocked_links |= {(node_id, peer) for peer in NODE_IDS if not can_send}
        self.blocked_links |= {(peer, node_id) for peer in NODE_IDS if not can_receive}

    def report_silence(self, node_id: str, delay_s: float, duration_s: float) -> None:
        """Send the reports of a gateway, whether or not `node_id` is silent."""
        for index in range(int(duration_s / CHECK_INTERVAL_S) + 1):
            for node in self.nodes.values():
                self.scheduler.call_later(delay_s + index * CHECK_INTERVAL_S, node.receive_silence_report, node_id)

    def transmit(self, sender: str, recipient: str, message: Message) -> None:
        conditions, link = self.conditions, (sender, recipient)
        if link in self.blocked_links or self.drop_message(sender, recipient, message):
            return
        for _ in range(1 + (self.random.random() < conditions.duplication_probability)):
            if self.random.random() < conditions.loss_probability:
                continue
            delay_s = self.random.expovariate(1 / conditions.mean_delay_s)
            if conditions.is_ordered:
                delay_s = max(delay_s, self._link_free_at_s.get(link, 0.0) - self.scheduler.now_s + 1e-6)
                self._link_free_at_s[link] = self.scheduler.now_s + delay_s
            delay_s += self._draw_long_delay_s()
            self.scheduler.call_later(delay_s, self.nodes[recipient].receive_message, sender, message)

    def write_record(self, node: Node, record: EpochRecord) -> float:
        """Schedule the compare-and-swap, which lands even if `node` crashes first. Return its delay."""
        delay_s = 0.005 + self._draw_long_delay_s()
        if self.is_coordinator_reachable(node):
            self.scheduler.call_later(delay_s, self._compare_and_swap, record)
        return delay_s

    def set_target(self, target: tuple[str, ...]) -> None:
        self.target = target
        self._publish_topology()

    def heal(self) -> None:
        self.conditions = Conditions()
        self.blocked_links.clear()
        self.drop_message = lambda sender, recipient, message: False
        self.is_coordinator_up = True
        for node in self.nodes.values():
            node.reaches_coordinator = True
            node.start()

    def find_primary(self) -> Node | None:
        """Return the owner of the coordinator's epoch, if it has recovered."""
        node = self.nodes.get(self.record.primary)
        is_primary = node and node.replica and node.replica.primary and node.replica.state.epoch == self.record.epoch
        return node if is_primary else None

    def is_converged(self) -> bool:
        primary = self.find_primary()
        if primary is None or primary.node_id != self.target[0] or not primary.replica.primary.is_fully_replicated:
            return False
        return all(
            node.is_trusted and node.store == primary.store if node_id in self.target else node.replica is None
            for node_id, node in self.nodes.items()
        )

    def _draw_long_delay_s(self) -> float:
        is_delayed = self.random.random() < self.conditions.long_delay_probability
        return self.random.uniform(0, 8) if is_delayed else 0.0

    def _compare_and_swap(self, record: EpochRecord) -> None:
        if can_replace_record(self.record, record, self.target):
            if self.record.members and record.members != self.record.members:
                old, new = set(self.record.members), set(record.members)
                check(len(old - new) <= 1 and len(new - old) <= 1, f"voters changed from {old} to {new} at once")
                self.history.event_counts["voter changes"] += 1
            self.record = record
            self.handle_transition()
            self._publish_topology()

    def _publish_topology(self) -> None:
        self.topology_version += 1
        for node in self.nodes.values():
            node.show_topology(self.record, self.target, 0.005 + self._draw_long_delay_s())

    def _resume_watches(self) -> None:
        """A watch that lost events resumes with the current records only."""
        self._publish_topology()
        self.scheduler.call_later(2.0, self._resume_watches)
