"""Faults that the load benchmark injects."""

import signal
import time
from dataclasses import dataclass
from typing import Literal

import psutil

from draftmark.bench.target import Target
from draftmark.cluster import read_cluster_file, restart_node
from draftmark.errors import DraftmarkError, ErrorCode


@dataclass(frozen=True)
class Fault:
    """`start_s` counts from the end of the warm-up. A retraining lasts as long as it needs, not `duration_s`."""

    kind: Literal["pause", "kill", "retrain"]
    start_s: float
    duration_s: float
    node_index: int = 0


def validate_fault(target: Target, fault: Fault) -> None:
    if fault.kind == "retrain":
        return
    if target.directory is None:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"fault {fault.kind!r} needs a local cluster (--directory)")
    node_count = len(read_cluster_file(target.directory).nodes)
    if not 0 <= fault.node_index < node_count:
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f"node index {fault.node_index} is not below {node_count}")


def inject_fault(target: Target, fault: Fault, table_name: str) -> None:
    """Apply `fault` now, and return when it has been undone."""
    if fault.kind == "retrain":
        with target.connect_client() as client:
            client.query(f"OPTIMIZE TABLE {table_name}")
        return
    assert target.directory is not None
    node = read_cluster_file(target.directory).nodes[fault.node_index]
    process = psutil.Process(node.pid)
    process.send_signal(signal.SIGSTOP if fault.kind == "pause" else signal.SIGKILL)
    try:
        time.sleep(fault.duration_s)
    finally:
        if fault.kind == "pause":
            process.resume()
        else:
            restart_node(target.directory, node.node_id)
