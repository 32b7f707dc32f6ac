"""Archives the directory of a killed cluster, with its exact answers, so that later versions can be tested on it.

PYTHONPATH=RELEASE/src python -m tests.upgrade.snapshot tests/upgrade/VERSION.tar.xz

With --crash, the archive also has a table on which every checkpoint of version 0.3.0 fails.
"""

import json
import os
import signal
import tarfile
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import click
import numpy as np
import pyarrow as pa

from draftmark.cluster import ClusterFile, start_cluster, stop_cluster
from tests.gateway.session import Session

EXPECTATIONS_FILE_NAME = "expectations.json"
PASSWORD = "upgrade-test-password"
REPLAYED_BATCH = "t,lane,weight\n2027-01-05T00:00:00,lane-new,1.5\n"
COLUMNS = "t TIMESTAMP, lane TEXT, carrier BIGINT, status TEXT, pieces BIGINT, weight DOUBLE PRECISION"
TABLE_OPTIONS = {
    "settled": "time_column = 't', group_columns = 'lane,carrier'",
    "streaming": "time_column = 't', group_columns = 'lane', placement = 'arrival', retention = '100 years'",
    "empty": "",
}
CRASH_TABLE_NAME = "parcels"
CRASH_QUERY = f"SELECT COUNT(*), MIN(id), COUNT(note) FROM {CRASH_TABLE_NAME}"
_AGGREGATES = "COUNT(*), COUNT(weight), SUM(pieces), AVG(weight)"
_FILTERS = (
    "TRUE",
    "weight BETWEEN 20 AND 90",
    "status = 'late' AND pieces > 1",
    "t >= TIMESTAMP '2027-01-05 01:10' AND t < TIMESTAMP '2027-01-05 07:40' AND weight > 40",
)
_QUERIES = [
    *(
        f"SELECT {key}, {_AGGREGATES} FROM {table} WHERE {condition} GROUP BY 1 ORDER BY 1"
        for table in ("settled", "streaming")
        for key in ("lane", "carrier", "status", "date_trunc('hour', t)")
        if (table, key) != ("streaming", "carrier")
        for condition in _FILTERS
    ),
    "SELECT lane, COUNT(surcharge), SUM(surcharge) FROM settled GROUP BY 1 ORDER BY 1",
    "SELECT lane, COUNT(*) FROM empty GROUP BY 1",
]
_EXCLUDED_NAMES = {"cluster.json", "secret", "token", "logs", "run", "lock"}


def generate_columns(seed: int, row_count: int) -> dict[str, np.ndarray | pa.Array]:
    """The values have few digits, which keeps the archive small."""
    random = np.random.default_rng(seed)
    lanes = np.minimum(random.geometric(0.4, row_count), 12)
    weights = np.round(random.lognormal(3.5 + 0.1 * lanes, 0.6))
    weights[0] = 1e7  # An outlier.
    return {
        "t": np.datetime64("2027-01-05", "us") + np.sort(random.integers(0, 600, row_count)) * 60_000_000,
        "lane": np.char.add("lane-", lanes.astype(str)),
        "carrier": lanes % 3 + (random.random(row_count) < 0.1),
        "status": np.where(weights * random.random(row_count) > 45, "late", "delivered"),
        "pieces": (weights // 30).clip(max=9).astype(np.int64) - 1,
        "weight": pa.array(weights, mask=random.random(row_count) < 0.05),
    }


def poll_until(condition: Callable[[], object]) -> None:
    deadline_s = time.monotonic() + 180
    while not condition():
        assert time.monotonic() < deadline_s, "the condition did not hold within 180 s"
        time.sleep(0.2)


def fill_cluster(cluster: ClusterFile, session: Session, row_count: int) -> dict[str, object]:
    """Leave rows in segments and in the log, and in settled windows, other windows, sampled deltas and exact ones."""

    def explain_query() -> str:
        return str(session.run_query("EXPLAIN SELECT COUNT(*) FROM streaming", mode="model")["rows"])

    def insert_rows(table: str, seed: int, row_count: int, **extra_columns: np.ndarray) -> None:
        watermark = session.insert_columns(table, **generate_columns(seed, row_count), **extra_columns)
        session.run_query(f"SELECT COUNT(*) FROM {table}", min_watermark=watermark)

    for role in ("reader", "writer"):
        session.run_query(f"CREATE USER {role}_user PASSWORD '{PASSWORD}' ROLE {role}")
    for table, options in {**TABLE_OPTIONS, "dropped": ""}.items():
        session.run_query(f"CREATE TABLE {table} ({COLUMNS})" + (f" WITH ({options})" if options else ""))
    insert_rows("dropped", 0, 100)
    insert_rows("settled", 1, 2 * row_count)
    session.run_query("ALTER TABLE settled ADD COLUMN surcharge DOUBLE PRECISION")
    insert_rows("settled", 2, row_count, surcharge=np.arange(row_count) % 8 / 4)
    insert_rows("streaming", 3, row_count)
    acknowledgement = session.post_rows("settled", REPLAYED_BATCH, idempotency_key="replayed").json()
    for table in ("settled", "streaming"):
        session.run_query(f"OPTIMIZE TABLE {table}")
    poll_until(lambda: all(any(Path(node.data_directory).rglob("*.segment")) for node in cluster.nodes))
    session.run_query("DROP TABLE dropped")
    insert_rows("streaming", 4, row_count)
    delta_plan = explain_query()
    poll_until(lambda: explain_query() != delta_plan)
    insert_rows("streaming", 5, row_count)
    insert_rows("streaming", 6, 100)
    answers = {sql: session.run_query(sql, mode="exact") for sql in _QUERIES}
    print(explain_query())
    return {
        "acknowledgement": acknowledgement,
        "rows": {
            sql: [row[: answer.get("may_be_empty_index")] for row in answer["rows"]] for sql, answer in answers.items()
        },
        "watermark": max(answer["watermark"] for answer in answers.values()),
    }


def crash_nodes(cluster: ClusterFile, session: Session, step: str) -> list[int]:
    """Make the flush or the purge of a checkpoint stop the nodes. Return the true values of CRASH_QUERY."""

    def insert_rows(ids: list[int], notes: list[str | None], lane_count: int = 1) -> None:
        lanes = [f"L{index % lane_count}" for index in range(len(ids))]
        session.insert_columns(CRASH_TABLE_NAME, lane=lanes, id=ids, note=pa.array(notes, pa.string()))

    def count_stopped_nodes() -> int:
        return sum(node["state"] == "unreachable" for node in session.get("/v1/status").json()["nodes"])

    session.run_query(
        f"CREATE TABLE {CRASH_TABLE_NAME} (lane TEXT, id BIGINT, note TEXT) WITH (group_columns = 'lane')"
    )
    if step == "flush":
        insert_rows(np.random.default_rng(1).integers(10**18, 2**63 - 1, 1000).tolist(), [None] * 1000)
        insert_rows([-(2**63)], [None])
    else:
        insert_rows(list(range(1000)), ["test" if index == 3 else None for index in range(1000)], lane_count=40)
        session.run_query(f"DELETE FROM {CRASH_TABLE_NAME} WHERE lane || ':' || note = 'L3:test'")
        insert_rows(list(range(1000, 1011)), ["x" * 5000] * 11, lane_count=40)
    poll_until(lambda: count_stopped_nodes() >= len(cluster.nodes) - 1)
    return [1001, -(2**63), 0] if step == "flush" else [1010, 0, 11]


@click.command()
@click.option("--crash", type=click.Choice(["flush", "purge"]), help="The step of a checkpoint that fails in 0.3.0.")
@click.option("--row-count", type=click.IntRange(10_000), default=10_000, help="Rows per batch.")
@click.option("--coordinator", type=click.Choice(["embedded", "etcd"]), default="embedded")
@click.argument("archive_path", type=click.Path(path_type=Path))
def write_snapshot(crash: str | None, row_count: int, coordinator: str, archive_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        cluster = start_cluster(directory, node_count=3, coordinator=coordinator)
        try:
            with Session(cluster.gateways[0].http_url, cluster.token) as session:
                expectations = fill_cluster(cluster, session, row_count)
                if crash:
                    expectations["crash_values"] = crash_nodes(cluster, session, crash)
            for process in (*cluster.nodes, *cluster.gateways, *cluster.coordinators):
                with suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)
        finally:
            stop_cluster(directory)
        (directory / EXPECTATIONS_FILE_NAME).write_text(json.dumps(expectations))
        with tarfile.open(archive_path, "w:xz") as archive:
            for path in sorted(directory.iterdir()):
                if path.name not in _EXCLUDED_NAMES:
                    archive.add(path, path.name)


if __name__ == "__main__":
    write_snapshot()
