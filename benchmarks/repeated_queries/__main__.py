"""Repeats a workload under ingest, before and after the models have learned from it.

python -m benchmarks.repeated_queries week      # 27 statements: the share of answers that meet max_error
python -m benchmarks.repeated_queries shapes    # New literals in each query: the certified share of the large cells
"""

import re
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import numpy as np
import pandas as pd

from benchmarks.repeated_queries.events import DEFINITION, build_dimensions, build_events
from benchmarks.repeated_queries.shapes import SHAPES, draw_query
from draftmark.client import connect
from draftmark.cluster import start_cluster, stop_cluster
from draftmark.errors import DraftmarkError

BATCH_ROW_COUNT = 20_000  # Each second.
MIN_CELL_ROW_COUNT = 10_000
TIMEOUT_MS = 600_000
DIMENSION_COLUMNS = {
    "lanes": "lane TEXT, origin_region TEXT, distance_km BIGINT",
    "carriers": "carrier TEXT, tier BIGINT",
    "customers": "customer_id BIGINT, customer_name TEXT, industry TEXT",
}


def read_week():
    parts = re.split(r"^-- name: (\S+)\n", Path(__file__).with_name("week.sql").read_text(), flags=re.M)
    return dict(zip(parts[1::2], parts[2::2], strict=True))


def stream_rows(client, events):
    start_s = time.monotonic()
    for index, start in enumerate(range(0, len(events), BATCH_ROW_COUNT), 1):
        client.insert("events", events.iloc[start : start + BATCH_ROW_COUNT])
        time.sleep(max(start_s + index - time.monotonic(), 0))


def score_answer(client, sql, answer):
    """Compare `answer` with the exact one at its watermark."""
    estimates = answer.to_pandas()
    truth = client.query(sql, mode="exact", as_of=answer.watermark, timeout_ms=TIMEOUT_MS).to_pandas()
    measures = [name for name in estimates if f"{name}_low" in estimates]
    keys = [name for name in estimates if re.sub("_(low|high)$", "", name) not in (*measures, "may_be_empty")]
    cells, scores = estimates.merge(truth, on=keys, suffixes=("", "_exact")), defaultdict(int)
    is_large = cells["n_exact"] >= MIN_CELL_ROW_COUNT if "value" in cells else np.zeros(len(cells), bool)
    certified_shares = []
    for name in measures:
        value, low, high, exact = (cells[name + each].astype(float) for each in ("", "_low", "_high", "_exact"))
        scores["cells"] += exact.notna().sum()
        scores["misses"] += ((exact < low - 1e-9 * exact.abs()) | (exact > high + 1e-9 * exact.abs())).sum()
        if is_large.any():
            certified_shares.append((np.maximum(high - value, value - low) <= 0.02 * value.abs())[is_large].mean())
    return {**scores, "met": answer.max_error_met, "certified": np.mean(certified_shares or [np.nan])}


def measure_phase(client, draw_round, events):
    """Query while `events` arrive. The exact answers come afterwards, so that they delay no estimate."""
    answers, refusals = [], []
    with ThreadPoolExecutor(1) as executor:
        streaming = executor.submit(stream_rows, client, events)
        while not streaming.done():
            round_end_s = time.monotonic() + 1
            for name, sql in draw_round():
                try:
                    answers.append((name, sql, client.query(sql, mode="model")))
                except DraftmarkError:
                    refusals.append({"name": name, "met": False, "certified": 0.0})
            time.sleep(max(round_end_s - time.monotonic(), 0))
        streaming.result()
    scores = pd.DataFrame([{"name": name, **score_answer(client, *item)} for name, *item in answers] + refusals)
    print(scores.groupby("name", sort=False)[["met", "certified"]].mean().dropna(axis=1, how="all").round(2))
    status = client.get_status()["tables"]["events"]
    print(
        f"{len(scores)} answers: met {scores['met'].mean():.1%}, certified {scores['certified'].mean():.1%},",
        f"coverage {1 - scores['misses'].sum() / scores['cells'].sum():.2%} of {scores['cells'].sum():.0f} cells;",
        f"{status['learned_measure_count']} measures, {status['learned_set_count']} sets,",
        f"models of {status['model_bytes'] / status['raw_bytes']:.2%} of the raw bytes",
        flush=True,
    )


@click.command(context_settings={"show_default": True})
@click.argument("workload", type=click.Choice(["week", "shapes"]))
@click.option("--shipments", "shipment_count", default=2_700_000)
@click.option("--duration", "duration_s", default=37, help="Of each phase.")
@click.option("--nodes", "node_count", default=3)
@click.option("--seed", default=7)
def main(workload, shipment_count, duration_s, node_count, seed):
    random = np.random.default_rng(seed)
    dimensions = build_dimensions(random)
    events, phase_row_count = build_events(random, dimensions[0], shipment_count), duration_s * BATCH_ROW_COUNT
    phases = {"before": events.iloc[-2 * phase_row_count : -phase_row_count], "after": events.iloc[-phase_row_count:]}

    def draw_round():
        return read_week().items() if workload == "week" else [(each, draw_query(each, random)) for each in SHAPES]

    with tempfile.TemporaryDirectory() as directory:
        cluster = start_cluster(directory, node_count, settings={"learning_core_count": 0})
        try:
            with connect(cluster.gateways[0].http_url, token=cluster.token) as client:
                for (name, columns), rows in zip(DIMENSION_COLUMNS.items(), dimensions, strict=True):
                    client.query(f"CREATE TABLE {name} ({columns})")
                    client.insert(name, rows)
                client.query(DEFINITION)
                client.insert("events", events.iloc[: -2 * phase_row_count])
                for phase, rows in phases.items():
                    start_s = time.monotonic()
                    client.query("OPTIMIZE TABLE events", timeout_ms=TIMEOUT_MS)
                    print(f"{phase} learning; OPTIMIZE TABLE took {time.monotonic() - start_s:.0f} s")
                    measure_phase(client, draw_round, rows)
        finally:
            stop_cluster(directory)


if __name__ == "__main__":
    main()
