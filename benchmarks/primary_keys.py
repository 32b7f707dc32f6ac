"""Node CPU time per row of a feed with duplicates and corrections, in a table with a primary key and in one without.

python -m benchmarks.primary_keys --nodes 3 --rows 9000000 --rate 187500
"""

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import click
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.compute as pc

from draftmark.bench.datasets import DatasetSpec
from draftmark.client import connect
from draftmark.cluster import start_cluster, stop_cluster

BATCH_ROW_COUNT = 65_536
DUPLICATE_SHARE, CORRECTION_SHARE = 0.015, 0.03
SETTLING_S = 15  # The last deltas become a window.
QUERY = "SELECT service, COUNT(*), SUM(cost_usd), AVG(cost_usd) FROM shipments WHERE weight_kg > 100 GROUP BY 1"


def generate_batches(generator, row_count, max_age_row_count, seed):
    """Yield the batches. A repeated event is uniformly one of the `max_age_row_count` before its batch ends."""
    random = np.random.default_rng(seed)
    for index, start in enumerate(range(0, row_count, BATCH_ROW_COUNT)):
        ids, draws = np.arange(start, start + BATCH_ROW_COUNT), random.random(BATCH_ROW_COUNT)
        is_repeated, is_correction = draws < DUPLICATE_SHARE + CORRECTION_SHARE, draws < CORRECTION_SHARE
        originals = random.integers(max(ids[-1] - max_age_row_count, 0), ids[-1], is_repeated.sum())
        ids[is_repeated] = originals
        rows = generator.generate_rows(ids)
        costs = pc.multiply(rows["cost_usd"], np.where(is_correction, 1.25, 1.0))
        rows = rows.set_column(rows.schema.get_field_index("cost_usd"), "cost_usd", costs)
        yield rows.append_column("id", pa.array(ids)).append_column("version", pa.array(is_correction * (index + 1)))


def measure_query(client, mode):
    start_s = time.perf_counter()
    answer = client.query(QUERY, mode=mode, timeout_ms=120_000)
    sums, highs = (np.array(answer.table[name], float) for name in ("sum", "sum_high"))
    return 1000 * (time.perf_counter() - start_s), 100 * np.median(highs / sums - 1)


def measure_table(generator, batches, has_key, node_count, rows_per_s):
    with tempfile.TemporaryDirectory() as directory:
        cluster = start_cluster(directory, node_count=node_count, gateway_count=1)
        try:
            client, schema = connect(cluster.gateways[0].http_url, cluster.token), generator.schema
            columns = ", ".join(f"{each.name} {each.type_name}" for each in schema.columns) + ", id BIGINT, version INT"
            options = f"time_column = '{schema.time_column}', group_columns = '{', '.join(schema.group_columns)}'"
            if has_key:
                columns += f", PRIMARY KEY ({schema.time_column}, id)"
                options += ", version_column = 'version'"
            client.query(f"CREATE TABLE shipments ({columns}) WITH ({options})")
            nodes = [psutil.Process(node.pid) for node in cluster.nodes]
            start_cpu_s, start_s = sum(sum(node.cpu_times()[:2]) for node in nodes), time.monotonic()

            def send_batch(index):
                time.sleep(max(start_s + index * BATCH_ROW_COUNT / rows_per_s - time.monotonic(), 0))
                client.insert("shipments", batches[index])

            with ThreadPoolExecutor(4) as executor:
                list(executor.map(send_batch, range(len(batches))))
            ingest_s = time.monotonic() - start_s
            time.sleep(SETTLING_S)
            cpu_s = sum(sum(node.cpu_times()[:2]) for node in nodes) - start_cpu_s
            expected_count = sum(map(len, batches))
            if has_key:
                expected_count = len(np.unique(np.concatenate([rows["id"] for rows in batches])))
            for mode in ("exact", "model"):
                answer = client.query("SELECT COUNT(*) FROM shipments", mode=mode, timeout_ms=120_000)
                assert answer.rows[0][0] == expected_count, (mode, answer.rows, expected_count)
            return {
                "node_us_per_row": 1e6 * cpu_s / sum(map(len, batches)),
                "ingest_s": ingest_s,
                "exact_ms": min(measure_query(client, "exact")[0] for _ in range(3)),
                "half_width_percent": measure_query(client, "model")[1],
            }
        finally:
            stop_cluster(directory)


@click.command(context_settings={"show_default": True})
@click.option("--nodes", "node_count", default=32)
@click.option("--rows", "row_count", default=60_000_000)
@click.option("--rate", "rows_per_s", default=2_000_000)
@click.option("--max-age-rows", "max_age_row_count", default=2**62, help="Of a repeated event. Default: any age.")
@click.option("--repeats", "repeat_count", default=3)
@click.option("--seed", default=31)
def main(node_count, row_count, rows_per_s, max_age_row_count, repeat_count, seed):
    generator = DatasetSpec("freight", seed, row_count).create_generator()
    batches = list(generate_batches(generator, row_count, max_age_row_count, seed))
    for has_key in (True, False) * repeat_count:
        results = measure_table(generator, batches, has_key, node_count, rows_per_s)
        print(f"has_key={has_key}", *(f"{name}={value:.2f}" for name, value in results.items()), flush=True)


if __name__ == "__main__":
    main()
