"""Random faults within the fault model: anything may stop or be cut off, and one disk at a time may lose data."""

from draftmark.replication.messages import Append
from tests.simulation.cluster import NODE_IDS, Cluster, Conditions
from tests.simulation.node import Node
from tests.simulation.storage import Disk


class FaultInjector:
    """Each seed enables its own subset of faults, so that rare combinations are not drowned by frequent ones."""

    def __init__(self, cluster: Cluster, until_s: float) -> None:
        self._cluster = cluster
        self._random = random = cluster.random
        self._replica_counts = random.choice([(3,), (3,), (3,), (2, 3), (2,), (1, 2, 3)])
        self._mean_gap_s = random.choice((0.7, 1.5, 3.0, 6.0))
        self._durations_s = random.choice([(0.2, 1.0), (0.2, 1.0, 4.0), (3.0,), (0.2, 1.0, 4.0, 12.0)])
        self._until_s = until_s
        self._backups: dict[str, Disk] = {node_id: Disk() for node_id in NODE_IDS}
        self._node_with_lost_data: Node | None = None
        faults = [
            self._crash_node,
            self._cut_power,
            self._pause_node,
            self._isolate_node,
            self._isolate_node,
            self._drop_appends,
            self._block_link,
            self._stall_disk,
            self._slow_down_disk,
            self._stall_store,
            self._stop_coordinator,
            self._cut_off_coordinator,
            self._change_target,
            *([self._damage_disk] * 2 if min(self._replica_counts) > 1 else []),
        ]
        self._faults = random.sample(faults, random.randint(2, len(faults)))
        cluster.target = NODE_IDS[: random.choice(self._replica_counts)]
        cluster.conditions = Conditions(
            loss_probability=random.choice((0, 0, 0.02, 0.2)),
            duplication_probability=random.choice((0, 0.1)),
            long_delay_probability=random.choice((0, 0.01, 0.1)),
            mean_delay_s=random.choice((0.001, 0.02, 0.1)),
            is_ordered=random.random() < 0.5,
            mean_sync_s=random.choice((0.002, 0.05, 0.4)),
            checkpoint_probability=random.choice((0.01, 0.1, 0.5)),
            full_wal_probability=random.choice((0, 0.3, 1)),
        )

    def run(self) -> None:
        self._cluster.handle_transition = self._follow_transition
        self._inject_fault()
        self._cluster.scheduler.call_later(self._random.expovariate(1 / self._mean_gap_s), self.run)

    def _follow_transition(self) -> None:
        """Most protocol bugs need a second fault during the recovery from the first."""
        if self._random.random() < 0.6:
            self._cluster.scheduler.call_later(self._random.choice((0, 0.01, 0.1, 0.5)), self._inject_fault)

    def _inject_fault(self) -> None:
        if self._cluster.scheduler.now_s >= self._until_s:
            return
        node = self._choose_node()
        if self._random.random() < 0.3:
            self._backups[node.node_id] = node.disk.copy()
        fault = self._random.choice(self._faults)
        self._cluster.history.event_counts[fault.__name__.strip("_")] += 1
        node, duration_s = self._choose_node(), self._random.choice(self._durations_s) * self._random.uniform(0.5, 1.5)
        fault(node, duration_s)
        if self._random.random() < 0.3:
            self._cluster.report_silence(node.node_id, 0.0, min(duration_s, 3.0))

    def _choose_node(self) -> Node:
        record = self._cluster.record
        node_ids = [*NODE_IDS, *record.members * 2, *([record.primary] * 3 if record.primary else [])]
        return self._cluster.nodes[self._random.choice(node_ids)]

    def _crash_node(self, node: Node, duration_s: float) -> None:
        node.crash(loses_power=self._random.random() < 0.7)
        self._cluster.scheduler.call_later(duration_s, node.start)

    def _cut_power(self, _: Node, duration_s: float) -> None:
        for node in self._cluster.nodes.values():
            self._crash_node(node, self._random.uniform(0, min(duration_s, 3)))

    def _pause_node(self, node: Node, duration_s: float) -> None:
        node.paused_until_s = self._cluster.scheduler.now_s + duration_s

    def _isolate_node(self, node: Node, duration_s: float) -> None:
        outgoing = {(node.node_id, peer) for peer in NODE_IDS}
        incoming = {(peer, node.node_id) for peer in NODE_IDS}
        self._block_links(self._random.choice((outgoing, incoming, outgoing | incoming)), duration_s)

    def _block_link(self, node: Node, duration_s: float) -> None:
        link = (node.node_id, self._choose_node().node_id)
        self._block_links(self._random.choice(({link}, {link, link[::-1]})), duration_s)

    def _block_links(self, links: set[tuple[str, str]], duration_s: float) -> None:
        self._cluster.blocked_links |= links
        self._cluster.scheduler.call_later(duration_s, self._cluster.blocked_links.difference_update, links)

    def _drop_appends(self, node: Node, duration_s: float) -> None:
        """Entries have connections of their own, which can fail while heartbeats pass."""
        end_s = self._cluster.scheduler.now_s + duration_s
        self._cluster.drop_message = lambda sender, recipient, message: (
            isinstance(message, Append)
            and node.node_id in (sender, recipient)
            and self._cluster.scheduler.now_s < end_s
        )

    def _stall_disk(self, node: Node, duration_s: float) -> None:
        node.disk_stalled_until_s = self._cluster.scheduler.now_s + duration_s

    def _slow_down_disk(self, node: Node, duration_s: float) -> None:
        node.disk_slow_until_s = self._cluster.scheduler.now_s + 2 * duration_s

    def _stall_store(self, node: Node, duration_s: float) -> None:
        node.store_stalled_until_s = self._cluster.scheduler.now_s + duration_s

    def _stop_coordinator(self, _: Node, duration_s: float) -> None:
        self._cluster.is_coordinator_up = False
        self._cluster.scheduler.call_later(duration_s, setattr, self._cluster, "is_coordinator_up", True)

    def _cut_off_coordinator(self, node: Node, duration_s: float) -> None:
        node.reaches_coordinator = False
        self._cluster.scheduler.call_later(duration_s, setattr, node, "reaches_coordinator", True)

    def _change_target(self, _: Node, duration_s: float) -> None:
        self._cluster.set_target(tuple(self._random.sample(NODE_IDS, self._random.choice(self._replica_counts))))

    def _damage_disk(self, node: Node, duration_s: float) -> None:
        if not self._can_lose_data(node):
            return
        self._node_with_lost_data = node
        self._crash_node(node, min(duration_s, 2.0))
        kind = self._random.choice(("restored", "restored", "wiped", "corrupt log", "lost log tail", "corrupt store"))
        self._cluster.history.event_counts[f"disks: {kind}"] += 1
        if kind == "restored":
            node.disk = self._backups[node.node_id].copy()
        elif kind == "wiped":
            node.disk = Disk()
        elif kind == "corrupt store":
            node.disk.checkpoint = None
        else:
            del node.disk.wal[self._random.randint(0, len(node.disk.wal)) :]
            node.disk.is_intact &= kind == "lost log tail"

    def _can_lose_data(self, node: Node) -> bool:
        """Whether every other replica that counts holds all that it acknowledged."""
        previous = self._node_with_lost_data
        if previous is not None and previous is not node and not previous.is_trusted:
            return False
        others = [self._cluster.nodes[voter] for voter in self._cluster.record.members if voter != node.node_id]
        return bool(others) and all(other.disk.is_intact for other in others)
