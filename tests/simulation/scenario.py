"""A healthy simulated shard on nodes a (the primary), b and c, and the steps that scripted scenarios share."""

from draftmark.replication.messages import Append
from tests.simulation.cluster import Cluster
from tests.simulation.history import check
from tests.simulation.workload import Producer


class Scenario(Cluster):
    def __init__(self, target: tuple[str, ...] = ("a", "b", "c"), seed: int = 0) -> None:
        super().__init__(seed, target)
        self.producer = Producer(self)
        self.wait_for_convergence()
        assert self.write_piece()

    def write_piece(self, node_id: str | None = None, timeout_s: float = 0.2) -> bool:
        """Send one new piece, by default to the owner of the current epoch. Return whether it is acknowledged."""
        piece_id = self.producer.write_piece(node_id or self.record.primary)
        return self.scheduler.run_until(lambda: piece_id in self.history.acknowledgements, timeout_s, step_s=0.005)

    def measure_write_outage_s(self, timeout_s: float = 30.0) -> float | None:
        """Return the time until a write is acknowledged, or None if none is within `timeout_s`."""
        started_at_s = self.scheduler.now_s
        while self.scheduler.now_s - started_at_s < timeout_s:
            if self.write_piece(timeout_s=0.05):
                return self.scheduler.now_s - started_at_s
        return None

    def restart_node(self, node_id: str) -> None:
        self.nodes[node_id].crash()
        self.nodes[node_id].start()

    def drop_appends(self, *recipients: str) -> None:
        self.drop_message = lambda sender, recipient, message: isinstance(message, Append) and recipient in recipients

    def wait_for_primary(self, *node_ids: str) -> str:
        def is_elected() -> bool:
            return self.record.primary in node_ids and self.find_primary() is not None

        assert self.scheduler.run_until(is_elected, 30, step_s=0.0005)
        return self.record.primary

    def wait_for_convergence(self) -> None:
        check(self.scheduler.run_until(self.is_converged, 60), "the shard did not converge")

    def heal_and_verify(self) -> None:
        self.heal()
        self.wait_for_convergence()
        assert self.write_piece()
        self.history.check_final_rows(self.find_primary().store.rows)
