"""One run of the fault test on a local cluster."""

import asyncio
import contextlib
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from tests.faults.dataset import Dataset
from tests.faults.history import HistoryWriter, read_history
from tests.faults.local_cluster import RecoveryError, open_local_cluster
from tests.faults.report import Report, build_report
from tests.faults.scenarios import CONDITION_SCENARIOS, FaultInjector
from tests.faults.transport import GatewayAddress, open_transport
from tests.faults.workload import FULL_LOAD, Load, Workload


@dataclass(frozen=True)
class RunOptions:
    seed: int
    scenarios: tuple[str, ...]
    node_count: int = 5
    gateway_count: int = 3
    coordinator: str = "etcd"
    mean_row_count: int = 1500
    planted_bug: str | None = None
    load: Load = FULL_LOAD
    host_count: int = 1


def run_fault_test(output_directory: Path, options: RunOptions) -> Report:
    """Leave the history and the cluster's data and logs in `output_directory`, which must be empty."""
    history_path = output_directory / "history.jsonl"
    with contextlib.closing(HistoryWriter(history_path)) as history:
        recovery_errors = asyncio.run(_record_history(output_directory, options, history))
    return build_report(read_history(history_path), recovery_errors)


async def _record_history(output_directory: Path, options: RunOptions, history: HistoryWriter) -> list[str]:
    recovery_errors = []

    async def inject_faults() -> None:
        try:
            await FaultInjector(cluster, workload, history, options.seed).run_scenarios(list(options.scenarios))
        except RecoveryError as error:
            recovery_errors.append(str(error))

    async with open_local_cluster(
        output_directory,
        options.node_count,
        options.gateway_count,
        options.coordinator,
        options.planted_bug,
        has_conditions=any(name in CONDITION_SCENARIOS for name in options.scenarios),
        host_count=options.host_count,
    ) as cluster:
        cluster_file = cluster.read_cluster_file()
        addresses = [
            GatewayAddress(gateway["http_url"], urlsplit(gateway["postgres_url"]).port)
            for gateway in cluster_file["gateways"]
        ]
        async with open_transport(addresses, None) as transport:
            dataset = Dataset(options.seed, options.mean_row_count)
            workload = Workload(transport, cluster_file["token"], dataset, history, options.load)
            await workload.run_during(inject_faults)
    return recovery_errors
