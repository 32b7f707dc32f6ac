"""One user's estimates, with and without another user's `exact` queries, on a table that `bench ingest` has loaded.

python -m benchmarks.scan_isolation --directory DIRECTORY --rows 2e7 --rate 40

The phases alternate, and have the same estimates. Each of the `--scanners` sends its next query as soon as it can.
"""

import itertools
import secrets
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from typing import Literal, NamedTuple

import click
import numpy as np

from draftmark.bench.datasets import DatasetSpec
from draftmark.bench.query import BenchmarkQuery
from draftmark.bench.query_mix import generate_queries
from draftmark.bench.target import Target, start_workers, wait_for_start
from draftmark.cli.bench_options import Report, output_report, pass_datasets, pass_target
from draftmark.client import Answer, connect
from draftmark.errors import DraftmarkError

_USER_NAME = "scan_isolation"
_CONNECTION_COUNT = 64
_MAX_ERROR = 0.02


class Outcome(NamedTuple):
    latency_ms: float  # From the scheduled send time; infinite for a refusal.
    certified_share: float = 0.0
    is_refined: bool = False


def send_scans(target: Target, queries: list[BenchmarkQuery], scanner_count: int, duration_s: float) -> int:
    """Return the number of answers."""
    deadline, query_indices = wait_for_start() + duration_s, itertools.count()

    def send_until_deadline(scanner_index: int) -> int:
        answer_count = 0
        with target.rotate_urls(scanner_index).connect_client() as client:
            while time.monotonic() < deadline:
                with suppress(DraftmarkError):
                    client.query(queries[next(query_indices) % len(queries)].sql, mode="exact")
                    answer_count += 1
        return answer_count

    with ThreadPoolExecutor(max(scanner_count, 1)) as pool:
        return sum(pool.map(send_until_deadline, range(scanner_count)))


def compute_certified_share(answer: Answer) -> float:
    estimates, lows, highs = (
        answer.table[f"value_0{suffix}"].to_numpy().astype(float) for suffix in ("", "_low", "_high")
    )
    is_certified = np.maximum(highs - estimates, estimates - lows) <= _MAX_ERROR * np.abs(estimates)
    return float(is_certified.mean()) if len(estimates) else 1.0


def send_estimates(
    target: Target, queries: list[BenchmarkQuery], mode: Literal["auto", "model"], delays_s: np.ndarray
) -> list[Outcome]:
    thread_state, thread_indices = threading.local(), itertools.count()

    def connect_thread() -> None:
        urls = target.rotate_urls(next(thread_indices)).urls
        thread_state.client = connect(urls, target.token, ca_file=target.ca_file, query_retry_s=0)

    def send_query(query: BenchmarkQuery, send_time: float) -> Outcome:
        try:
            answer = thread_state.client.query(query.sql, mode=mode)
        except DraftmarkError:
            return Outcome(np.inf)
        return Outcome(1000 * (time.monotonic() - send_time), compute_certified_share(answer), answer.rows_scanned > 0)

    with ThreadPoolExecutor(_CONNECTION_COUNT, initializer=connect_thread) as pool:
        futures = []
        for query, send_time in zip(queries, wait_for_start() + delays_s, strict=True):
            time.sleep(max(send_time - time.monotonic(), 0))
            futures.append(pool.submit(send_query, query, send_time))
        return [future.result() for future in futures]


@click.command(context_settings={"show_default": True})
@click.option("--rate", default=40.0, help="Estimates a second.")
@click.option("--mode", type=click.Choice(["auto", "model"]), default="auto")
@click.option("--scanners", "scanner_count", default=16)
@click.option("--duration", "duration_s", default=10.0, help="Seconds of each phase.")
@click.option("--rounds", "round_count", default=3)
@output_report
@pass_datasets(allows_several_seeds=False)
@pass_target(is_required=True)
def main(
    target: Target,
    dataset: DatasetSpec,
    rate: float,
    mode: Literal["auto", "model"],
    scanner_count: int,
    duration_s: float,
    round_count: int,
) -> Report:
    generator, query_count, password = dataset.create_generator(), int(rate * duration_s), secrets.token_hex()
    scans = generate_queries(generator, "standard", 1000, dataset.seed)
    outcomes: dict[int, list[Outcome]] = defaultdict(list)
    scan_counts: dict[int, int] = defaultdict(int)
    with target.connect_client() as client:
        client.query(f"CREATE USER {_USER_NAME} PASSWORD '{password}' ROLE reader")
        try:
            for seed, count in itertools.product(range(1, round_count + 1), (0, scanner_count)):
                queries = generate_queries(generator, "standard", query_count, dataset.seed + seed)
                delays_s = np.sort(np.random.default_rng(seed).uniform(0, duration_s, query_count))
                with start_workers(2) as submit_task:
                    scan_target = replace(target, token=f"{_USER_NAME}:{password}")
                    scan_count = submit_task(send_scans, scan_target, scans, count, duration_s)
                    estimates = submit_task(send_estimates, target, queries, mode, delays_s)
                    wait_for_start()
                    outcomes[count] += estimates.result()
                    scan_counts[count] += scan_count.result()
        finally:
            client.query(f"DROP USER {_USER_NAME}")
    rows = []
    for count, phase_outcomes in outcomes.items():
        latencies_ms, certified_shares, are_refined = np.array(phase_outcomes).T
        rows.append(
            {
                "scanners": count,
                "scans_per_s": scan_counts[count] / duration_s / round_count,
                **{f"p{rank}_ms": np.percentile(latencies_ms, rank, method="higher") for rank in (50, 90, 99)},
                "refused": int(np.isinf(latencies_ms).sum()),
                "certified_percent": 100 * certified_shares.mean(),
                "refined_percent": 100 * are_refined.mean(),
            }
        )
    return {"estimates": rows}


if __name__ == "__main__":
    main()
