"""The faults that a local run injects. Each starts on a healthy cluster and ends with every process started."""

import asyncio
import contextlib
import random
import resource
import shutil
import signal
import sys
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from tests.faults.history import HistoryWriter
from tests.faults.local_cluster import ROLES, LocalCluster, RecoveryError
from tests.faults.power_loss import list_files, mark_files_synced
from tests.faults.workload import Workload

QUIET_INTERVAL_S = 2.0
_DURATION_RANGE_S = (5.0, 12.0)
_LONG_DURATION_S = 36.0  # Past both the 20 s after which answers are partial and the 30 s after which they are stale.


class FaultInjector:
    def __init__(self, cluster: LocalCluster, workload: Workload, history: HistoryWriter, seed: int) -> None:
        self._cluster = cluster
        self._workload = workload
        self._history = history
        self._random = random.Random(seed)
        self._controller = ""
        self._trainer = ""

    async def run_scenarios(self, names: list[str]) -> None:
        with self._record_fault("none", [], is_tolerated=True):
            await asyncio.sleep(2 * QUIET_INTERVAL_S)
        for name in names:
            self._controller = await self._cluster.wait_until_healthy()
            await SCENARIOS[name](self, name)
            await asyncio.sleep(QUIET_INTERVAL_S)
        await self._cluster.wait_until_healthy()

    async def kill_processes(
        self, name: str, role: str, count: int = 1, is_long: bool = False, is_power_loss: bool = False
    ) -> None:
        targets = self._choose_targets(role, count)
        with self._record_fault(name, targets, self._is_tolerated(role, count)):
            await self._cluster.kill_processes(targets, is_power_loss)
            await asyncio.sleep(1 if role == "all" else self._choose_duration_s(is_long))
            await self._cluster.start_missing_processes()

    async def pause_processes(self, name: str, role: str, count: int = 1, is_long: bool = False) -> None:
        targets = self._choose_targets(role, count)
        with self._record_fault(name, targets, self._is_tolerated(role, count)):
            self._cluster.send_signal(targets, signal.SIGSTOP)
            await asyncio.sleep(self._choose_duration_s(is_long))
            self._cluster.send_signal(targets, signal.SIGCONT)

    async def cut_links(
        self, name: str, role: str, peer_role: str, peer_count: int = 1, is_one_way: bool = False
    ) -> None:
        """Cut one process from `peer_count` others. With `is_one_way`, it still receives from them."""
        peers = self._choose_targets(peer_role, peer_count)
        (target,) = self._choose_other_node(peers[0]) if role == "node" else self._choose_targets(role, 1)
        links = [(target, peer) for peer in peers] + [(peer, target) for peer in peers if not is_one_way]
        is_tolerated = self._is_tolerated(role, 1) and self._is_tolerated(peer_role, 1)
        with (
            self._record_fault(name, [target, *peers], is_tolerated, is_degradation=True),
            self._cluster.cut_links(links),
        ):
            await asyncio.sleep(_LONG_DURATION_S)

    async def slow_down_disk(self, name: str, role: str) -> None:
        (node,) = self._choose_other_node(self._controller) if role == "node" else self._choose_targets(role, 1)
        with (
            self._record_fault(name, [node], is_tolerated=True, is_degradation=True),
            self._cluster.slow_down_disk(node),
        ):
            await asyncio.sleep(_LONG_DURATION_S)

    async def restart_node(self, name: str) -> None:
        (node,) = self._choose_targets("node", 1)
        with self._record_fault(name, [node], is_tolerated=True):
            await self._cluster.start_process(node)

    async def restart_all_in_turn(self, name: str) -> None:
        for target in self._choose_targets("all", 1):
            await self._cluster.wait_until_healthy()
            with self._record_fault(name, [target], self._is_tolerated(target.split("-")[0], 1), is_planned=True):
                await self._cluster.start_process(target)

    async def replace_node(self, name: str, is_controller_killed: bool = False) -> None:
        """Add a node, and then drain and remove another."""
        (node,) = self._choose_other_node(self._controller) if is_controller_killed else self._choose_targets("node", 1)
        with self._record_fault(name, [node], is_tolerated=True, is_planned=not is_controller_killed):
            await self._cluster.run_command("add-node")
            removal = asyncio.create_task(self._cluster.run_command("remove-node", node))
            if is_controller_killed:
                await asyncio.sleep(self._random.uniform(2, 4))
                await self._cluster.kill_processes([self._controller])
                await asyncio.sleep(_DURATION_RANGE_S[0])
                await self._cluster.start_missing_processes()
            if f"{node}: 0 of " not in (output := (await removal).decode()):
                raise RecoveryError(f"remove-node showed no progress: {output}")

    async def interrupt_training(self, name: str, inject_fault: Callable[..., Awaitable[None]], role: str) -> None:
        """Inject the fault at an instant when a node trains and every table is being optimized."""
        optimizing = asyncio.create_task(self._workload.optimize_continually())
        try:
            await asyncio.sleep(self._random.uniform(0.5, 1.5))
            self._trainer = await asyncio.to_thread(self._cluster.find_training_node)
            await inject_fault(self, name, role)
        finally:
            optimizing.cancel()

    async def damage_directory(
        self, name: str, damage: Callable[[Path, random.Random], None], is_power_loss: bool = False
    ) -> None:
        """With `is_power_loss`, every process loses power first."""
        (node,) = self._choose_targets("node", 1)
        with self._record_fault(name, [node], is_tolerated=not is_power_loss):
            await self._cluster.kill_processes(
                self._choose_targets("all", 1) if is_power_loss else [node], is_power_loss
            )
            generator = random.Random(self._random.random())  # The file count must not affect later faults.
            await asyncio.to_thread(damage, self._cluster.directory / node, generator)
            await self._cluster.start_missing_processes()

    async def fill_disk(self, name: str, role: str) -> None:
        """Every file write of a node fails. It must exit, and restart on the same directory."""
        targets = self._choose_targets(role, 1)
        with self._record_fault(name, targets, is_tolerated=True):
            (process,) = self._cluster.send_signal(targets, 0)
            process.rlimit(resource.RLIMIT_FSIZE, (0, 0))
            await asyncio.sleep(_DURATION_RANGE_S[1])
            if process.is_running() and process.status() != "zombie":
                raise RecoveryError(f"{targets[0]} still runs {_DURATION_RANGE_S[1]} s after its writes began to fail")
            await self._cluster.start_missing_processes()

    async def rebuild_coordinator(self, name: str, lost_node_count: int = 0, is_growing: bool = False) -> None:
        """A power loss destroys the data of every coordinator process, and of `lost_node_count` nodes."""
        with self._record_fault(name, [], is_tolerated=False):
            if is_growing:  # Shards are then created and moved at the time of the loss.
                await self._cluster.run_command("add-node")
                await asyncio.sleep(self._random.uniform(0, 3))
            await self._cluster.kill_processes(self._choose_targets("all", 1), is_power_loss=True)
            for target in (*self._cluster.list_names("coordinator"), *self._choose_targets("node", lost_node_count)):
                await asyncio.to_thread(shutil.rmtree, self._cluster.directory / target)
            await self._cluster.run_command("rebuild-coordinator")

    async def replace_replicas(self, name: str) -> None:
        """A node stays away until its replicas are rebuilt elsewhere, and then returns with its old ones."""
        await self._cluster.run_command("settings", "--set=replica_replacement_delay_s=5")
        await self.kill_processes(name, "node", is_long=True)
        await self._cluster.run_command("settings", "--set=replica_replacement_delay_s=300")

    async def add_node(self, name: str) -> None:
        """Kill the controller while a new shard takes over keys and replicas move."""
        with self._record_fault(name, [], is_tolerated=False):
            await self._cluster.run_command("add-node")
            await asyncio.sleep(self._random.uniform(0, 2))
            await self._cluster.kill_processes([self._controller])
            await asyncio.sleep(self._choose_duration_s(is_long=False))
            await self._cluster.start_missing_processes()

    async def resume_deposed_primary(self, name: str) -> None:
        """A node resumes with unanswered writes after its failover, and their senders resume after it can reply."""
        nodes, gateways = self._choose_targets("node", 1), self._cluster.list_names("gateway")
        with self._record_fault(name, nodes, is_tolerated=False):
            for targets, signal_number, delay_s in (
                (nodes, signal.SIGSTOP, 1.0),
                (gateways, signal.SIGSTOP, 3.5),
                (nodes, signal.SIGCONT, 0.5),
                (gateways, signal.SIGCONT, 0.0),
            ):
                self._cluster.send_signal(targets, signal_number)
                await asyncio.sleep(delay_s)

    async def restore_old_directory(self, name: str, has_lagging_peer: bool = False) -> None:
        """With `has_lagging_peer`, the restored node and a lagging one form a majority that lacks acknowledged rows."""
        node, lagging_node, *other_nodes = self._choose_targets("node", len(self._cluster.list_names("node")))
        data_directory, copy_directory = self._cluster.directory / node, self._cluster.directory.parent / "old-copy"
        with self._record_fault(name, [node], is_tolerated=not has_lagging_peer):
            for process in self._cluster.send_signal([node], signal.SIGSTOP):
                while process.status() != "stopped":
                    await asyncio.sleep(0.01)
            await asyncio.to_thread(shutil.copytree, data_directory, copy_directory)
            self._cluster.send_signal([node], signal.SIGCONT)
            if has_lagging_peer:
                await self._cluster.kill_processes([lagging_node])
            await asyncio.sleep(_DURATION_RANGE_S[1])
            await self._cluster.kill_processes([node, *other_nodes] if has_lagging_peer else [node])
            await asyncio.to_thread(shutil.rmtree, data_directory)
            copy_directory.rename(data_directory)
            mark_files_synced(data_directory, self._cluster.sync_log_path)
            if has_lagging_peer:
                await self._cluster.start_process(node)
                await self._cluster.start_process(lagging_node)
                await asyncio.sleep(_DURATION_RANGE_S[1])
            await self._cluster.start_missing_processes()

    def _choose_targets(self, role: str, count: int) -> list[str]:
        if role == "controller":
            return [self._controller]
        if role == "trainer":
            return [self._trainer]
        if role == "trainer-peer":
            return self._choose_other_node(self._trainer)
        if role == "all":
            return [name for role in ROLES for name in self._cluster.list_names(role)]
        if role == "host":
            return [name for role in ROLES for name in self._choose_targets(role, 1)]
        names = self._cluster.list_names(role)
        return self._random.sample(names, min(count, len(names)))

    def _choose_other_node(self, excluded_node: str) -> list[str]:
        return self._random.sample([name for name in self._cluster.list_names("node") if name != excluded_node], 1)

    def _is_tolerated(self, role: str, count: int) -> bool:
        if role in ("coordinator", "host") and len(self._cluster.list_names("coordinator")) == 1:
            return False
        return count == 1 and role != "all"

    def _choose_duration_s(self, is_long: bool) -> float:
        return _LONG_DURATION_S if is_long else self._random.uniform(*_DURATION_RANGE_S)

    def _record_fault(
        self, name: str, targets: list[str], is_tolerated: bool, is_planned: bool = False, is_degradation: bool = False
    ) -> contextlib.AbstractContextManager[None]:
        gateways = [] if is_degradation else self._cluster.list_names("gateway")
        indices = tuple(index for index, gateway in enumerate(gateways) if gateway in targets)
        label = (
            f"{name} {','.join(target[0] + target.split('-')[1] for target in targets)}" if len(targets) <= 3 else name
        )
        return self._history.record_fault(
            label.strip(),
            is_tolerated=is_tolerated,
            gateway_indices=indices,
            is_planned=is_planned,
            is_degradation=is_degradation,
        )


def _delete_directory(directory: Path, _: random.Random) -> None:
    shutil.rmtree(directory)


def _corrupt_files(directory: Path, generator: random.Random) -> None:
    """Invert one byte of a third of the files, and truncate a tenth."""
    for path in list_files(directory):
        content, draw = bytearray(path.read_bytes()), generator.random()
        if content and draw < 0.43:
            offset = generator.randrange(len(content))
            content[offset] ^= 0xFF
            path.write_bytes(content[:offset] if draw < 0.1 else content)


_kill, _pause = FaultInjector.kill_processes, FaultInjector.pause_processes
_interrupt, _cut_power = FaultInjector.interrupt_training, partial(_kill, is_power_loss=True)
_cut = FaultInjector.cut_links
Scenario = Callable[[FaultInjector, str], Awaitable[None]]
CONDITION_SCENARIOS: dict[str, Scenario] = {
    "cut-node-node": partial(_cut, role="node", peer_role="node"),
    "cut-node-node-one-way": partial(_cut, role="node", peer_role="node", is_one_way=True),
    "cut-node-controller": partial(_cut, role="node", peer_role="controller"),
    "cut-node-controller-one-way": partial(_cut, role="node", peer_role="controller", is_one_way=True),
    "cut-node-gateways": partial(_cut, role="node", peer_role="gateway", peer_count=sys.maxsize),
    "cut-gateway-node-one-way": partial(_cut, role="gateway", peer_role="node", is_one_way=True),
    "cut-gateway-controller": partial(_cut, role="gateway", peer_role="controller"),
    "cut-node-coordinator": partial(_cut, role="node", peer_role="coordinator"),
    "cut-controller-coordinator": partial(_cut, role="controller", peer_role="coordinator"),
    "cut-gateway-coordinator": partial(_cut, role="gateway", peer_role="coordinator"),
    "cut-coordinator-gateway-one-way": partial(_cut, role="coordinator", peer_role="gateway", is_one_way=True),
    "slow-disk-node": partial(FaultInjector.slow_down_disk, role="node"),
    "slow-disk-controller": partial(FaultInjector.slow_down_disk, role="controller"),
}
SCENARIOS: dict[str, Scenario] = {
    "kill-node": partial(_kill, role="node"),
    "kill-controller": partial(_kill, role="controller"),
    "kill-gateway": partial(_kill, role="gateway"),
    "kill-coordinator": partial(_kill, role="coordinator"),
    "kill-coordinator-quorum": partial(_kill, role="coordinator", count=2),
    "kill-two-nodes": partial(_kill, role="node", count=2, is_long=True),
    "kill-all": partial(_kill, role="all"),
    "power-loss-node": partial(_cut_power, role="node"),
    "power-loss-all": partial(_cut_power, role="all"),
    "pause-node": partial(_pause, role="node"),
    "pause-controller": partial(_pause, role="controller"),
    "pause-gateway": partial(_pause, role="gateway"),
    "pause-coordinator": partial(_pause, role="coordinator"),
    "pause-coordinator-quorum": partial(_pause, role="coordinator", count=2, is_long=True),
    "pause-two-nodes": partial(_pause, role="node", count=2, is_long=True),
    "pause-host": partial(_pause, role="host"),
    "pause-all": partial(_pause, role="all"),
    "training-power-loss": partial(_interrupt, inject_fault=_cut_power, role="trainer"),
    "training-power-loss-all": partial(_interrupt, inject_fault=_cut_power, role="all"),
    "training-pause": partial(_interrupt, inject_fault=_pause, role="trainer"),
    "training-kill-peer": partial(_interrupt, inject_fault=_kill, role="trainer-peer"),
    "training-pause-peer": partial(_interrupt, inject_fault=_pause, role="trainer-peer"),
    "training-kill-controller": partial(_interrupt, inject_fault=_kill, role="controller"),
    "restart-node": FaultInjector.restart_node,
    "rolling-restart": FaultInjector.restart_all_in_turn,
    "replace-node": FaultInjector.replace_node,
    "replace-node-kill-controller": partial(FaultInjector.replace_node, is_controller_killed=True),
    "empty-disk": partial(FaultInjector.damage_directory, damage=_delete_directory),
    "corrupt-disk": partial(FaultInjector.damage_directory, damage=_corrupt_files),
    "power-loss-empty-disk": partial(FaultInjector.damage_directory, damage=_delete_directory, is_power_loss=True),
    "power-loss-corrupt-disk": partial(FaultInjector.damage_directory, damage=_corrupt_files, is_power_loss=True),
    "full-disk-node": partial(FaultInjector.fill_disk, role="node"),
    "full-disk-controller": partial(FaultInjector.fill_disk, role="controller"),
    "lost-coordinator": FaultInjector.rebuild_coordinator,
    "lost-coordinator-empty-disk": partial(FaultInjector.rebuild_coordinator, lost_node_count=1),
    "lost-coordinator-add-node": partial(FaultInjector.rebuild_coordinator, is_growing=True),
    "replace-replicas": FaultInjector.replace_replicas,
    "add-node": FaultInjector.add_node,
    "deposed-primary": FaultInjector.resume_deposed_primary,
    "old-disk": FaultInjector.restore_old_directory,
    "old-disk-lagging-peer": partial(FaultInjector.restore_old_directory, has_lagging_peer=True),
    **CONDITION_SCENARIOS,
}
