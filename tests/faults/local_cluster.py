"""Controls a local cluster as an operator would: by the `draftmark` command, signals and its data directories."""

import asyncio
import contextlib
import json
import os
import signal
import sys
import time
from collections.abc import AsyncIterator, Iterable
from pathlib import Path
from typing import Any

import psutil

from tests.faults.conditions import Conditions, ConditionsFile
from tests.faults.power_loss import build_sync_logger, discard_unsynced_bytes

ROLES = ("node", "gateway", "coordinator")
REPLICATION_TIMEOUT_S = 90.0
_TRAINING_TIMEOUT_S = 30.0
_TRAINING_NICENESSES = (2, 10)
_REPOSITORY_DIRECTORY = Path(__file__).parents[2]


class RecoveryError(Exception):
    """The cluster did not come back after a fault."""


class ClusterCommands:
    """Runs `draftmark` with `options`, which say how to reach the cluster."""

    def __init__(self, options: list[str], environment: dict[str, str]) -> None:
        self._options = options
        self._environment = environment

    async def read_status(self) -> dict[str, Any]:
        return json.loads(await self.run_command("status", "--json", is_failure_allowed=True))

    async def wait_until_healthy(self) -> str:
        """Return the controller's node id, once the status says that it is safe to stop a node."""
        deadline_s = asyncio.get_running_loop().time() + REPLICATION_TIMEOUT_S
        while not (status := await self.read_status())["is_healthy"]:
            if asyncio.get_running_loop().time() > deadline_s:
                raise RecoveryError(f"the cluster is not healthy after {REPLICATION_TIMEOUT_S} s: {status}")
            await asyncio.sleep(0.5)
        return status["controller"]

    async def run_command(self, command: str, *arguments: str, is_failure_allowed: bool = False) -> bytes:
        return await self.run_program(f"cluster {command}", *arguments, is_failure_allowed=is_failure_allowed)

    async def run_program(self, command: str, *arguments: str | Path, is_failure_allowed: bool = False) -> bytes:
        """Run any subcommand of `draftmark`, and return its standard output."""
        async with self.open_program(command, *arguments) as process:
            output, error_output = await process.communicate()
        if process.returncode and not is_failure_allowed:
            raise RecoveryError(f"`{command}` exited with {process.returncode}: {error_output.decode()}")
        return output

    @contextlib.asynccontextmanager
    async def open_program(self, command: str, *arguments: str | Path) -> AsyncIterator[asyncio.subprocess.Process]:
        """The process gets SIGKILL on exit from the context, if it still runs."""
        process = await asyncio.create_subprocess_exec(
            *(sys.executable, "-c", "from draftmark.cli.main import main; main()"),
            *(*command.split(), *self._options, *arguments),
            env=self._environment,
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.PIPE,
        )
        try:
            yield process
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()


class LocalCluster(ClusterCommands):
    def __init__(self, output_directory: Path, planted_bug: str | None, has_conditions: bool = False) -> None:
        """`has_conditions` enables `cut_links` and `slow_down_disk`, at the cost of forwarding every connection."""
        self.directory = output_directory / "cluster"
        self.sync_log_path = output_directory / "syncs.log"
        hook_directory = output_directory / "hooks"
        hook_directory.mkdir()
        environment, lines = os.environ | build_sync_logger(hook_directory, self.sync_log_path), []
        conditions_path = str(output_directory / "conditions.json")
        self._conditions_file = ConditionsFile(conditions_path)
        if has_conditions:
            lines += ["from tests.faults import conditions", f"conditions.emulate_conditions({conditions_path!r})"]
        if planted_bug:
            lines += ["from tests.faults.planted_bugs import plant_bug", f"plant_bug({planted_bug!r})"]
        (hook_directory / "sitecustomize.py").write_text("\n".join(lines))
        search_paths = filter(None, [str(hook_directory), str(_REPOSITORY_DIRECTORY), os.environ.get("PYTHONPATH")])
        super().__init__([f"--directory={self.directory}"], environment | {"PYTHONPATH": os.pathsep.join(search_paths)})

    def read_cluster_file(self) -> dict[str, Any]:
        return json.loads((self.directory / "cluster.json").read_text())

    def list_names(self, role: str) -> list[str]:
        """`role` is "node", "gateway" or "coordinator"."""
        return list(self._read_pids(role))

    def _read_pids(self, role: str) -> dict[str, int]:
        entries = self.read_cluster_file()[f"{role}s"]
        return {entry.get("node_id", f"{role}-{index}"): entry["pid"] for index, entry in enumerate(entries)}

    def cut_links(self, links: Iterable[tuple[str, str]]) -> contextlib.AbstractContextManager[None]:
        """For each (sender, recipient), hold back what the first process sends to the second, on any connection."""
        layout, links = json.loads((self.directory / "layout.json").read_text()), list(links)
        ports = {name: ports[0] for role in ROLES for name, ports in layout[f"{role}s"].items()}
        pids = {name: pid for role in ROLES for name, pid in self._read_pids(role).items()}
        return self._conditions_file.apply_conditions(
            Conditions(
                blocked_requests=frozenset((pids[sender], ports[recipient]) for sender, recipient in links),
                blocked_responses=frozenset((pids[recipient], ports[sender]) for sender, recipient in links),
            )
        )

    def slow_down_disk(self, name: str) -> contextlib.AbstractContextManager[None]:
        pids = frozenset([self._read_pids(name.split("-")[0])[name]])
        return self._conditions_file.apply_conditions(Conditions(slow_disk_pids=pids))

    def find_training_node(self) -> str:
        """Block until a node has a runnable training thread."""
        deadline_s = time.monotonic() + _TRAINING_TIMEOUT_S
        pids = self._read_pids("node")
        while time.monotonic() < deadline_s:
            for name, pid in pids.items():
                if is_training(pid):
                    return name
            time.sleep(0.002)
        raise RecoveryError(f"no node trained within {_TRAINING_TIMEOUT_S} s")

    def send_signal(self, names: list[str], signal_number: int) -> list[psutil.Process]:
        processes = []
        for name in names:
            try:
                process = psutil.Process(self._read_pids(name.split("-")[0])[name])
                if Path(process.cwd()) != self.directory:  # The pid was reused.
                    raise psutil.NoSuchProcess(process.pid)
            except psutil.NoSuchProcess:
                raise RecoveryError(f"{name} exited by itself") from None
            processes.append(process)
        for process in processes:
            process.send_signal(signal_number)
        return processes

    async def kill_processes(self, names: list[str], is_power_loss: bool = False) -> None:
        for process in self.send_signal(names, signal.SIGKILL):
            with contextlib.suppress(psutil.NoSuchProcess):
                while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                    await asyncio.sleep(0.01)
        for name in set(names) & set(self.list_names("node")) if is_power_loss else ():
            await asyncio.to_thread(discard_unsynced_bytes, self.directory / name, self.sync_log_path)

    async def start_process(self, name: str) -> None:
        await self.run_command("restart-node", name)

    async def start_missing_processes(self) -> None:
        await self.run_command("up")


def is_training(pid: int) -> bool:
    for path in Path(f"/proc/{pid}/task").glob("*/stat"):
        with contextlib.suppress(OSError):  # The thread may have ended.
            fields = path.read_text().rpartition(")")[2].split()  # Fields 3 and later of proc(5).
            if fields[0] == "R" and int(fields[16]) in _TRAINING_NICENESSES:
                return True
    return False


@contextlib.asynccontextmanager
async def open_local_cluster(
    output_directory: Path,
    node_count: int,
    gateway_count: int,
    coordinator: str,
    planted_bug: str | None,
    has_conditions: bool = False,
    host_count: int = 1,
) -> AsyncIterator[LocalCluster]:
    cluster = LocalCluster(output_directory.resolve(), planted_bug, has_conditions)
    sizes = f"--nodes={node_count}", f"--hosts={host_count}", f"--gateways={gateway_count}"
    await cluster.run_command("up", *sizes, f"--coordinator={coordinator}")
    try:
        yield cluster
    finally:
        await cluster.run_command("down")
