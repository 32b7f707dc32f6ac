"""When the status says that any one node may stop."""

import asyncio
from types import SimpleNamespace

import pytest

from draftmark.cluster import admin, status
from draftmark.cluster.status import collect_status
from draftmark.controller.health import list_under_replicated_shards
from draftmark.controller.publisher import Publisher
from draftmark.controller.view import ViewManifest
from draftmark.coordinator.context import open_context
from draftmark.coordinator.records import NodeRecord
from draftmark.replication.client import ShardClient
from draftmark.storage.model_transfer import FileDistributor
from tests import waiting
from tests.views.harness import run_scenario, wait_until
from tests.views.test_lost_coordinator_data import ADMIN_CONFIG


def test_grown_cluster_is_unhealthy_until_its_model_files_have_been_copied(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def are_rows_replicated():
            return not await client.count_under_replicated_shards()

        async def is_healthy():
            return (await collect_status(ADMIN_CONFIG)).is_healthy

        monkeypatch.setattr(admin, "open_admin_context", lambda config: open_context(config, cluster.coordinator))
        schema, client = await cluster.create_table(), ShardClient(cluster.context)
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        with monkeypatch.context() as patch:
            patch.setattr(FileDistributor, "_choose_candidates", lambda _, holders: [] if holders else ["node-0"])
            cluster.start_node("node-1")
            cluster.start_node("node-2")
            await waiting.wait_until(lambda: len(cluster.context.topology.nodes) == 3)
            await wait_until(are_rows_replicated)
            assert not await is_healthy()
        await wait_until(is_healthy)

    run_scenario(tmp_path, scenario, node_count=1)


def test_cluster_is_unhealthy_while_its_watermark_stalls(tmp_path, monkeypatch):
    async def scenario(cluster):
        async def has_problems(kinds):
            report = await collect_status(ADMIN_CONFIG)
            return [each.kind for each in report.problems] == kinds and report.is_healthy != bool(kinds)

        async def publish_later(*arguments):
            await may_publish.wait()
            await publish_view(*arguments)

        may_publish, publish_view = asyncio.Event(), Publisher._publish_view
        monkeypatch.setattr(admin, "open_admin_context", lambda config: open_context(config, cluster.coordinator))
        monkeypatch.setattr(status, "_MAX_WATERMARK_AGE_S", -1)  # As if this host's clock were wrong.
        await wait_until(lambda: has_problems([]))
        with monkeypatch.context() as patch:
            patch.setattr(Publisher, "_publish_view", publish_later)
            patch.setattr(status, "_PUBLICATION_TIMEOUT_S", 0.5)
            await wait_until(lambda: has_problems(["stalled_watermark"]))
        may_publish.set()
        await wait_until(lambda: has_problems([]))

    run_scenario(tmp_path, scenario, node_count=1)


@pytest.mark.parametrize(
    ("node_ids", "down_ids", "is_safe"),
    [
        ("aa0 bb0 cc0", "", True),
        ("aa0 bb0 cc0 dd0", "dd0", True),
        ("aa0 bb0 cc0 dd0 ee0", "ee0", True),
        ("aa0 bb0 cc0 dd0 ee0", "dd0 ee0", False),
        ("aa0 aa1 aa2 aa3 aa4", "aa3 aa4", False),
        ("aa0 aa1 bb0 bb1 cc0 cc1 dd0 ee0", "dd0 ee0", False),
        ("aa0 ab0 bc0 bd0 ce0", "ce0", True),
        ("aa0 ab0 bc0 cd0", "cd0", False),
        ("aa0", "", True),
    ],
)
def test_all_shards_count_while_one_stop_would_leave_too_few_copies_of_the_coordinator(node_ids, down_ids, is_safe):
    """A node id consists of one character each for the zone, the host and the node."""
    nodes = {key: NodeRecord(key, key[:2], key, zone=key[0]) for key in node_ids.split()}
    reports = {key: key not in down_ids for key in nodes}
    survey = SimpleNamespace(reports=reports, list_under_replicated_shards=lambda _: [])
    topology = SimpleNamespace(nodes=nodes, shards={0: None, 1: None})
    assert list_under_replicated_shards(survey, topology, ViewManifest()) == ([] if is_safe else [0, 1])
