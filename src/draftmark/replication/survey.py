"""What the nodes report about themselves, and what follows from it for each node and shard."""

from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import Literal

import msgspec

from draftmark.concurrency.tasks import gather_bounded
from draftmark.coordinator.base import MemberHealth
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import EpochRecord, NodeRecord, ShardRecord
from draftmark.coordinator.topology import Topology
from draftmark.errors import DraftmarkError
from draftmark.replication.methods import REPORT_NODE, NodeReport, ReplicaStatus
from draftmark.replication.placement_rules import REPLICA_COUNT, PlacementRules

# With more at once, calls time out while this process is still opening its connections.
MAX_STATUS_CALL_COUNT = 64
_REPORT_TIMEOUT_S = 2.0

NodeState = Literal["up", "degraded", "unreachable"]


class Problem(msgspec.Struct, frozen=True, order=True):
    kind: str  # docs/monitoring.md lists them.
    subject: str  # A node, a gateway, the URL of an etcd member, a table, a shard, or "coordinator".
    message: str


@dataclass(frozen=True)
class Survey:
    """The nodes as one process, the observer, sees them."""

    observer: str
    reports: dict[str, NodeReport | None]  # By node id. None if the node did not answer.

    def get_replica_statuses(self) -> dict[tuple[int, str], ReplicaStatus]:
        """Return the status of every replica whose node answered, by shard id and node id."""
        return {
            (status.shard_id, node_id): status
            for node_id, report in self.reports.items()
            for status in (report.replicas if report else ())
        }

    def get_shard_bytes(self) -> dict[int, int]:
        """Return the size of each shard whose primary answered. Other replicas may be incomplete or obsolete."""
        return {each.shard_id: each.stored_bytes for each in self.get_replica_statuses().values() if each.is_primary}

    def list_full_nodes(self) -> list[str]:
        """Return the nodes on which a voter cannot follow its shard for lack of disk space."""
        return [
            node_id
            for node_id, report in self.reports.items()
            if report and any(kind == "disk_full" for kind, _ in report.storage_problems)
        ]

    def list_under_replicated_shards(self, topology: Topology) -> list[int]:
        """Return the shards with a replica that is missing, down, not caught up, or in the wrong zone or host."""
        statuses, nodes = self.get_replica_statuses(), topology.nodes
        available_ids = [key for key, node in nodes.items() if self.reports.get(key) and not node.is_draining]
        rules = PlacementRules(nodes, available_ids)
        return sorted(
            shard_id
            for shard_id, shard in topology.shards.items()
            if len(shard.replicas) < min(REPLICA_COUNT, len(nodes))
            or not _is_fully_replicated(shard, topology.epochs.get(shard_id, EpochRecord(shard_id)), statuses)
            or rules.can_spread(shard.replicas)
        )

    def list_problems(self, member_health: MemberHealth) -> list[Problem]:
        """`member_health` is the observer's. A member that it cannot reach either is not blamed on a node."""
        problems = {
            Problem("coordinator_alarm", "coordinator", f"etcd has raised the alarm {alarm} and refuses writes")
            for alarm in member_health.alarms
        }
        problems.update(_describe_members(self.observer, member_health.unreachable_members))
        for node_id, report in self.reports.items():
            if report is None:
                problems.add(Problem("unreachable", node_id, f"{node_id} does not answer {self.observer}"))
                continue
            if report.is_disk_slow:
                problems.add(describe_slow_disk(node_id))
            if report.is_process_slow:
                problems.add(Problem("slow_process", node_id, f"{node_id} is slow, because it gets too little CPU"))
            problems.update(Problem(kind, node_id, message) for kind, message in report.storage_problems)
            if report.unplaced_shard_ids:
                problems.add(describe_unplaced_shards(report.unplaced_shard_ids))
            problems.update(map(describe_slow_disk, report.inspection.slow_members))
            for first, second in report.inspection.cut_links:
                problems.update(_describe_members(first, [second]), _describe_members(second, [first]))
            for caller in report.indirect_callers:
                message = f"the link between {' and '.join(sorted((caller, node_id)))} is cut; calls take a detour"
                problems.update(Problem("cut_link", subject, message) for subject in (caller, node_id))
            members = set(report.unreachable_members).difference(member_health.unreachable_members)
            problems.update(_describe_members(node_id, members))
        return sorted(problems)

    def get_node_states(self, problems: Collection[Problem]) -> dict[str, NodeState]:
        subjects = {problem.subject for problem in problems}
        return {
            node_id: "unreachable" if self.reports[node_id] is None else "degraded" if node_id in subjects else "up"
            for node_id in sorted(self.reports, key=lambda node_id: (len(node_id), node_id))
        }


async def survey_nodes(context: ProcessContext, nodes: Collection[NodeRecord] | None = None) -> Survey:
    """Ask `nodes`, by default all, for their reports now."""

    async def fetch_report(node: NodeRecord) -> tuple[str, NodeReport | None]:
        request = (node.node_id, node.registration)
        try:
            return node.node_id, await context.rpc_client.call(node.address, REPORT_NODE, request, _REPORT_TIMEOUT_S)
        except DraftmarkError:
            return node.node_id, None

    nodes = list(context.topology.nodes.values()) if nodes is None else nodes
    return Survey(context.process_name, dict(await gather_bounded(map(fetch_report, nodes), MAX_STATUS_CALL_COUNT)))


def describe_slow_disk(subject: str) -> Problem:
    return Problem("slow_disk", subject, f"the disk of {subject} is slow")


def describe_unplaced_shards(shard_ids: Collection[int]) -> Problem:
    message = (
        f"no node has the disk space for a new replica of {len(shard_ids)} shard(s), such as shard-{min(shard_ids)}; "
        "add disk space or nodes, or start the stopped nodes"
    )
    return Problem("no_space_for_replicas", "coordinator", message)


def describe_training(table_name: str, state: str, cause: str) -> Problem:
    return Problem(f"training_{state}", table_name, f'table "{table_name}" is {state}: {cause}')


def _describe_members(process_name: str, members: Collection[str]) -> Iterator[Problem]:
    for member in members:
        yield Problem("coordinator_link", process_name, f"{process_name} cannot reach the coordinator member {member}")


def _is_fully_replicated(
    shard: ShardRecord, record: EpochRecord, statuses: dict[tuple[int, str], ReplicaStatus]
) -> bool:
    trusted = [each for key in shard.replicas if (each := statuses.get((shard.shard_id, key))) and each.is_trusted]
    return (
        len(trusted) == len(shard.replicas)
        and set(record.members) == set(shard.replicas)
        and len({status.epoch for status in trusted}) == 1
        and trusted[0].epoch >= record.generation
        and any(status.is_fully_replicated for status in trusted)
    )
