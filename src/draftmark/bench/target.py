"""The cluster under test, and the worker processes that load it."""

import contextlib
import multiprocessing
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from multiprocessing.synchronize import Barrier
from pathlib import Path
from threading import BrokenBarrierError
from typing import Any

import psutil
from prometheus_client.parser import text_string_to_metric_families

from draftmark.client import Client, connect
from draftmark.client.transport import Transport
from draftmark.cluster import read_cluster_file

SubmitTask = Callable[..., Future[Any]]

_WORKER_START_TIMEOUT_S = 300.0
_start_barrier: Barrier


@dataclass(frozen=True)
class Target:
    """`directory` is set for a local cluster, which also allows faults and CPU measurement of every process."""

    urls: tuple[str, ...]
    token: str = field(repr=False)
    ca_file: str | None = None
    directory: Path | None = None

    def connect_client(self) -> Client:
        return connect(self.urls, self.token, ca_file=self.ca_file)

    def rotate_urls(self, first_url_index: int) -> "Target":
        """Return the same cluster with another first gateway, which a client uses until it fails."""
        index = first_url_index % len(self.urls)
        return replace(self, urls=self.urls[index:] + self.urls[:index])

    def open_transport(self, first_url_index: int) -> Transport:
        return Transport(self.rotate_urls(first_url_index).urls, self.token, self.ca_file)


class CpuMeter:
    """Measures CPU seconds by process role since its creation. A remote cluster reports only its gateways."""

    def __init__(self, target: Target) -> None:
        self._target = target
        self._first = self._read_counters()
        self._latest = dict(self._first)

    def measure_cpu_s(self) -> Counter[str]:
        """A process that has exited counts with its value at the previous call."""
        self._latest |= self._read_counters()
        totals: Counter[str] = Counter()
        for key, cpu_s in self._latest.items():
            totals[key[0]] += cpu_s - self._first.get(key, 0.0)  # type: ignore[assignment]
        return totals

    def _read_counters(self) -> dict[tuple[str, int], float]:
        if self._target.directory is None:
            return {("gateway", index): self._fetch_gateway_cpu_s(index) for index in range(len(self._target.urls))}
        cluster = read_cluster_file(self._target.directory)
        pids = {gateway.pid: "gateway" for gateway in cluster.gateways}
        pids |= {node.pid: "node" for node in cluster.nodes}
        pids |= {coordinator.pid: "coordinator" for coordinator in cluster.coordinators}
        counters = {}
        for pid, role in pids.items():
            with contextlib.suppress(psutil.NoSuchProcess):
                process = psutil.Process(pid)  # A gateway's descendants build its models.
                members = [process, *(process.children(recursive=True) if role == "gateway" else ())]
                counters[role, pid] = sum(sum(member.cpu_times()[:4]) for member in members)
        return counters

    def _fetch_gateway_cpu_s(self, index: int) -> float:
        with contextlib.closing(self._target.open_transport(index)) as transport:
            text = transport.send_request("GET", "/metrics", response_timeout_s=10, retry_timeout_s=10).decode()
        samples = (sample for family in text_string_to_metric_families(text) for sample in family.samples)
        return sum(sample.value for sample in samples if sample.name == "process_cpu_seconds_total")


def _set_start_barrier(barrier: Barrier) -> None:
    global _start_barrier
    _start_barrier = barrier


def _initialize_worker(barrier: Barrier) -> None:
    os.setsid()  # Linux's autogroup would give all workers together only the CPU share of one local gateway.
    _set_start_barrier(barrier)


def wait_for_start() -> float:
    """Wait until every worker and the parent are ready; return time.monotonic(), which processes of a host share."""
    _start_barrier.wait(_WORKER_START_TIMEOUT_S)
    return time.monotonic()


@contextlib.contextmanager
def start_workers(worker_count: int) -> Iterator[SubmitTask]:
    """Submit exactly `worker_count` tasks. Each of them, and the caller, must call `wait_for_start` once."""
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(worker_count + 1)
    _set_start_barrier(barrier)
    errors: list[BaseException] = []

    def abort_on_error(future: Future[Any]) -> None:
        if error := future.exception():
            errors.append(error)
            barrier.abort()

    def submit_task(function: Callable[..., Any], *arguments: Any) -> Future[Any]:
        future = pool.submit(function, *arguments)
        future.add_done_callback(abort_on_error)
        return future

    with ProcessPoolExecutor(worker_count, context, _initialize_worker, (barrier,)) as pool:
        try:
            yield submit_task
        except BrokenBarrierError as error:
            raise (errors[0] if errors else error) from None
        except KeyboardInterrupt:  # The terminal does not signal other sessions.
            for worker in multiprocessing.active_children():
                worker.terminate()
            raise
        finally:
            barrier.abort()


def fetch_table_sizes(client: Client, table_name: str) -> dict[str, int]:
    status = client.get_status()["tables"][table_name]
    return {name: status[name] for name in ("row_count", "raw_bytes", "model_bytes", "point_bytes")}
