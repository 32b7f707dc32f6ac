"""The Prometheus metrics of a gateway."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterator
from itertools import accumulate
from typing import Any

from prometheus_client import CollectorRegistry, Counter, Gauge, Histogram, ProcessCollector
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, HistogramMetricFamily, Metric
from prometheus_client.registry import Collector
from prometheus_client.utils import floatToGoString

from draftmark.gateway.api import QueryResult

_LATENCY_BUCKETS_S = (0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.3, 1, 3, 10, 60)

_CLUSTER_GAUGES = {
    "ready": "1 if /ready answers with 200",
    "node_count": "Registered nodes",
    "shard_count": "Shards",
    "under_replicated_shard_count": "Shards with a replica that is missing, down, misplaced or not caught up",
    "lagging_shard_count": "Shards that the served watermark covers only in part",
    "watermark_lag_seconds": "Upper bound on the age of the oldest acknowledged row that is not visible",
    "model_bytes": "Size of one copy of the model files of all tables",
    "model_budget_bytes": "The most memory that the models may take on a gateway host",
}
_NODE_GAUGES = {
    "stored_bytes": "Size of the node's replicas",
    "disk_free_bytes": "Free space on the file system of the node's data directory",
    "disk_total_bytes": "Size of the file system of the node's data directory",
}
_TABLE_GAUGES = {
    "row_count": "Visible rows",
    "raw_bytes": "Uncompressed size of one copy of the rows",
    "model_bytes": "Size of one copy of the models",
    "point_bytes": "The part of model_bytes held as points",
    "rebuilding_row_count": "Rows whose models are being rebuilt",
}
_COVERAGE_GAUGES = {
    "coverage": "Share of audited cells whose interval held the exact value",
    "cell_count": "Audited cells",
    "widening": "Factor by which the auditor has widened the intervals",
}


class GatewayMetrics(Collector):
    """Counters, and gauges derived from `status`, the last result of Gateway.get_status."""

    def __init__(self) -> None:
        self.status: dict[str, Any] = {}
        self.registry = CollectorRegistry()
        # Every query updates these, and the library's metrics would take 13 calls for that.
        self._query_counts: defaultdict[tuple[str, str], int] = defaultdict(int)  # By mode and status.
        self._duration_counts: defaultdict[str, list[int]] = defaultdict(lambda: [0] * (len(_LATENCY_BUCKETS_S) + 1))
        self._duration_sums_s: defaultdict[str, float] = defaultdict(float)
        self.errors = self._create_counter("errors", "Failed statements and inserts", "code")
        self.scanning_queries = self._create_counter("scanning_queries", "Answered queries that read rows", "mode")
        self.scanned_rows = self._create_counter("scanned_rows", "Rows read to answer queries", "mode")
        self.refinements = self._create_counter("refinements", "Refinement attempts", "outcome")
        self.audits = self._create_counter("audits", "Answers sampled for an audit", "outcome")
        self.cache_hits = self._create_counter("result_cache_hits", "Queries answered from the result cache")
        self.inserted_rows = self._create_counter("inserted_rows", "Acknowledged rows")
        self.sampled_row_budget = Gauge(
            "draftmark_sampled_row_budget", "The most sampled rows that a query now reads", registry=self.registry
        )
        self.insert_seconds = Histogram(
            "draftmark_insert_seconds",
            "Time to acknowledge a decoded batch",
            buckets=_LATENCY_BUCKETS_S,
            registry=self.registry,
        )
        ProcessCollector(registry=self.registry)
        self.registry.register(self)

    def record_query(self, mode: str, result: QueryResult, duration_s: float) -> None:
        self._query_counts[mode, result.status] += 1
        self._duration_counts[mode][bisect_left(_LATENCY_BUCKETS_S, duration_s)] += 1
        self._duration_sums_s[mode] += duration_s
        if result.rows_scanned:
            self.scanning_queries.labels(mode).inc()
            self.scanned_rows.labels(mode).inc(result.rows_scanned)

    def collect(self) -> Iterator[Metric]:
        yield from self._collect_queries()
        yield from self._collect_health()
        for name, description in _CLUSTER_GAUGES.items():
            if name in self.status:
                value = self.status[name]
                yield GaugeMetricFamily(f"draftmark_{name}", description, float("inf") if value is None else value)
        for name, description in _NODE_GAUGES.items():
            family = GaugeMetricFamily(f"draftmark_node_{name}", description, labels=["node_id", "zone"])
            for node_id, storage in self.status.get("storage", {}).items():
                family.add_metric([node_id, storage["zone"]], storage[name])
            yield family
        tables = self.status.get("tables", {})
        for name, description in _TABLE_GAUGES.items():
            family = GaugeMetricFamily(f"draftmark_table_{name}", description, labels=["table"])
            for table_name, table in tables.items():
                family.add_metric([table_name], table[name])
            yield family
        for name, description in _COVERAGE_GAUGES.items():
            family = GaugeMetricFamily(f"draftmark_audit_{name}", description, labels=["table", "query_class"])
            for table_name, table in tables.items():
                for query_class, report in table["coverage"].items():
                    if report[name] is not None:
                        family.add_metric([table_name, query_class], report[name])
            yield family

    def _collect_queries(self) -> Iterator[Metric]:
        counts = CounterMetricFamily("draftmark_queries", "Answered queries", labels=["mode", "status"])
        for labels, count in self._query_counts.items():
            counts.add_metric(labels, count)
        description, bounds = "Time to answer a query, before encoding", (*_LATENCY_BUCKETS_S, math.inf)
        durations = HistogramMetricFamily("draftmark_query_seconds", description, labels=["mode"])
        for mode, bucket_counts in self._duration_counts.items():
            buckets = list(zip(map(floatToGoString, bounds), accumulate(bucket_counts), strict=True))
            durations.add_metric([mode], buckets, self._duration_sums_s[mode])
        yield from (counts, durations)

    def _collect_health(self) -> Iterator[Metric]:
        states = GaugeMetricFamily("draftmark_node_state", "1 for each node's state", labels=["node_id", "state"])
        for node in self.status.get("nodes", ()):
            states.add_metric([node["node_id"], node["state"]], 1)
        problems = GaugeMetricFamily("draftmark_problem", "1 for each current problem", labels=["kind", "subject"])
        for labels in sorted({(problem["kind"], problem["subject"]) for problem in self.status.get("problems", ())}):
            problems.add_metric(labels, 1)
        sent_bytes = CounterMetricFamily("draftmark_sent_bytes", "Bytes between the processes", labels=["purpose"])
        for purpose, size_bytes in self.status.get("sent_bytes", {}).items():
            sent_bytes.add_metric([purpose], size_bytes)
        yield from (states, problems, sent_bytes)

    def _create_counter(self, name: str, description: str, *labels: str) -> Counter:
        return Counter(f"draftmark_{name}", description, labels, registry=self.registry)
