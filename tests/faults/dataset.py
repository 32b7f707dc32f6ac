"""The rows and statements of the fault test. A batch is a pure function of its id, so the checker can recompute it."""

from typing import Literal, NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

RETENTION_S = 20
EXPIRING_TABLE = "expiring_events"
TABLE_OPTIONS = {
    "key_events": "placement = 'key'",
    "arrival_events": "placement = 'arrival'",
    EXPIRING_TABLE: f"retention = '{RETENTION_S} seconds'",
}
TABLES = tuple(TABLE_OPTIONS)
LANES = tuple(f"lane-{index:02d}" for index in range(40))
WEIGHT_EDGES = (0.0, 35.0, 60.0, 90.0, 130.0, 200.0, 400.0, 1e12)
BUCKET_COUNT = len(WEIGHT_EDGES) - 1
_LANE_PROBABILITIES = 1 / np.arange(1, len(LANES) + 1)
_LANE_PROBABILITIES /= _LANE_PROBABILITIES.sum()
_START_TIME_US = 1_800_000_000_000_000
_BATCH_SPAN_US = 10_000_000


class Statement(msgspec.Struct, frozen=True, array_like=True):
    """A SELECT. `low` and `high` are a half-open range of batch ids for "batches", of weight buckets for "filtered"."""

    kind: Literal["batches", "totals", "filtered"]
    table: str
    low: int = 0
    high: int = 0

    def format_sql(self) -> str:
        if self.kind == "totals":
            return f"SELECT lane, COUNT(*) AS n FROM {self.table} GROUP BY lane"
        if self.kind == "batches":
            return (
                f"SELECT batch_id, COUNT(*) AS n, SUM(checksum) AS checksum_sum FROM {self.table} "
                f"WHERE batch_id >= {self.low} AND batch_id < {self.high} GROUP BY batch_id"
            )
        return (
            f"SELECT lane, COUNT(*) AS n, SUM(cost) AS cost_sum, AVG(cost) AS mean_cost FROM {self.table} "
            f"WHERE weight >= {WEIGHT_EDGES[self.low]} AND weight < {WEIGHT_EDGES[self.high]} GROUP BY lane"
        )


class BatchSummary(NamedTuple):
    row_count: int
    checksum: int
    totals: np.ndarray  # Shape (lane, weight bucket, 2): the row count and the sum of cost.


def format_create_table(table: str) -> str:
    return (
        f"CREATE TABLE {table} (event_time TIMESTAMP, lane TEXT, batch_id BIGINT, checksum BIGINT, "
        "weight DOUBLE PRECISION, cost DOUBLE PRECISION) "
        f"WITH (time_column = 'event_time', group_columns = 'lane', {TABLE_OPTIONS[table]})"
    )


def encode_columns(columns: dict[str, np.ndarray | pa.Array]) -> bytes:
    rows, sink = pa.table(columns), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        writer.write_table(rows)
    return sink.getvalue().to_pybytes()


class Dataset(msgspec.Struct, frozen=True):
    seed: int
    mean_row_count: int

    def encode_batch(self, table: str, batch_id: int) -> bytes:
        columns = self._generate_columns(table, batch_id)
        event_times, lanes = pa.array(columns["event_time"], pa.timestamp("us")), pa.array(LANES).take(columns["lane"])
        return encode_columns(columns | {"event_time": event_times, "lane": lanes})

    def summarize_batch(self, table: str, batch_id: int) -> BatchSummary:
        columns = self._generate_columns(table, batch_id)
        cells = columns["lane"] * BUCKET_COUNT + np.searchsorted(WEIGHT_EDGES, columns["weight"], side="right") - 1
        totals = [np.bincount(cells, weights, len(LANES) * BUCKET_COUNT) for weights in (None, columns["cost"])]
        shape = (len(LANES), BUCKET_COUNT, 2)
        return BatchSummary(len(cells), int(columns["checksum"].sum()), np.stack(totals, axis=1).reshape(shape))

    def _generate_columns(self, table: str, batch_id: int) -> dict[str, np.ndarray]:
        random = np.random.default_rng([self.seed, TABLES.index(table), batch_id])
        row_count = int(random.integers(1, 2 * self.mean_row_count))
        lanes = random.choice(len(LANES), row_count, p=_LANE_PROBABILITIES)
        weights = random.lognormal(4.2 + 0.1 * (lanes % 7), 0.8)
        return {
            "event_time": _START_TIME_US + batch_id * _BATCH_SPAN_US + random.integers(0, _BATCH_SPAN_US, row_count),
            "lane": lanes,
            "batch_id": np.full(row_count, batch_id),
            "checksum": random.integers(0, 2**40, row_count),
            "weight": weights,
            "cost": (20 + weights * (1 + lanes % 3)) * random.lognormal(0, 0.3, row_count),
        }
