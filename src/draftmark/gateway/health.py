"""A gateway's readiness, and its knowledge of the nodes and the coordinator."""

import asyncio
import heapq
import math
import time
from typing import Any

import msgspec

from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.member_monitor import MemberMonitor
from draftmark.gateway.disk_probe import run_disk_probes
from draftmark.replication.disk_monitor import DiskMonitor
from draftmark.replication.methods import NodeReport
from draftmark.replication.survey import Problem, Survey, describe_slow_disk, survey_nodes
from draftmark.rpc.method import PURPOSES

SAMPLE_NODE_COUNT = 16
_SAMPLE_INTERVAL_S = 2.0
_ISOLATED_SAMPLE_COUNT = 2  # So that a detour is tried first.
_MEMBER_CHECK_S_PER_NODE = 0.02


class HealthMonitor:
    """Only a fixed sample of the nodes is surveyed in the background, so the cost does not grow with the cluster."""

    def __init__(self, context: ProcessContext) -> None:
        self.members = MemberMonitor(context, _MEMBER_CHECK_S_PER_NODE)
        self._context = context
        self._disk_monitor = DiskMonitor()
        self._sample = self._survey = Survey(context.process_name, {})
        self._surveyed_at_s = -math.inf
        self._survey_lock = asyncio.Lock()
        self._failed_sample_count = 0
        self._last_reports: dict[str, NodeReport] = {}
        self._sent_bytes: dict[str, int] = dict.fromkeys(PURPOSES, 0)

    async def run_samples(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._sample_nodes())
            group.create_task(run_disk_probes(self._context.gateway_config.cache_directory, self._disk_monitor))

    async def _sample_nodes(self) -> None:
        context = self._context
        while True:
            nodes = (node for node in context.topology.nodes.values() if not node.is_draining)
            sample = heapq.nsmallest(SAMPLE_NODE_COUNT, nodes, lambda node: hash((context.process_name, node.node_id)))
            self._sample = await survey_nodes(context, sample)
            has_failed = 2 * sum(report is None for report in self._sample.reports.values()) > len(sample)
            self._failed_sample_count = self._failed_sample_count + 1 if has_failed else 0
            await asyncio.sleep(_SAMPLE_INTERVAL_S)

    def find_unready_reason(self, lists_nodes: bool) -> str | None:
        if alarms := self.members.health.alarms:
            return f"etcd has raised the alarm {', '.join(alarms)}, so the watermark cannot advance"
        if self._failed_sample_count >= _ISOLATED_SAMPLE_COUNT:
            node_ids = sorted(node_id for node_id, report in self._sample.reports.items() if report is None)
            return "the gateway cannot reach most nodes" + f", including {', '.join(node_ids)}" * lists_nodes
        return None

    def list_impaired_nodes(self) -> list[dict[str, str]]:
        """Return the sampled nodes that are not up."""
        return [node for node in self._describe_nodes(self._sample) if node["state"] != "up"]

    async def update_survey(self, max_age_s: float) -> Survey:
        """Return a survey of all nodes that began at most `max_age_s` before this call. Concurrent calls share one."""
        min_time_s = time.monotonic() - max_age_s
        async with self._survey_lock:
            if self._surveyed_at_s < min_time_s:
                start_s = time.monotonic()
                self._survey, self._surveyed_at_s = await survey_nodes(self._context), start_s
                self._add_sent_bytes()
        return self._survey

    def describe_cluster(self, other_problems: list[Problem]) -> dict[str, Any]:
        """Return the status fields that come from the last survey of all nodes."""
        if self._disk_monitor.is_slow:
            other_problems = [describe_slow_disk(self._context.process_name), *other_problems]
        return {
            "nodes": self._describe_nodes(self._survey),
            "problems": msgspec.to_builtins(self._survey.list_problems(self.members.health) + other_problems),
            "sent_bytes": dict(self._sent_bytes),
            "storage": {key: self._describe_storage(report) for key, report in self._survey.reports.items() if report},
        }

    def _describe_storage(self, report: NodeReport) -> dict[str, Any]:
        node = self._context.topology.nodes.get(report.node_id)
        return {
            "zone": node.zone if node else "",
            "stored_bytes": sum(status.stored_bytes for status in report.replicas),
            "disk_free_bytes": report.disk_free_bytes,
            "disk_total_bytes": report.disk_total_bytes,
        }

    def _describe_nodes(self, survey: Survey) -> list[dict[str, str]]:
        states = survey.get_node_states(survey.list_problems(self.members.health))
        return [{"node_id": node_id, "state": state} for node_id, state in states.items()]

    def _add_sent_bytes(self) -> None:
        """Add increments, so that the totals do not fall when a node restarts or does not answer."""
        reports = {}
        for node_id, report in self._survey.reports.items():
            previous = self._last_reports.get(node_id)
            if report := report or previous:
                reports[node_id] = report
                counted = previous.exchanged_bytes if previous and previous.incarnation == report.incarnation else {}
                for purpose, size_bytes in report.exchanged_bytes.items():
                    self._sent_bytes[purpose] += size_bytes - counted.get(purpose, 0)
        self._last_reports = reports
