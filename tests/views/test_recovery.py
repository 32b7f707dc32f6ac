"""Models agree with the rows again after the loss of files or rows, a change of format, and the removal of nodes."""

import asyncio

import msgspec

from draftmark.cluster import admin
from draftmark.controller import deltas, file_audit, handover, remote_tasks, training_policy
from draftmark.controller import view as view_module
from draftmark.controller.health import assess_training, count_dependent_files
from draftmark.controller.view import MODEL_FORMAT_VERSION, VIEW_KEY, ViewRecord, decode_view
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.ingest.messages import DROP_ROWS, DropRowsRequest
from draftmark.replication.client import ShardClient
from draftmark.replication.override import force_recovery
from draftmark.storage import model_transfer
from tests.views.harness import (
    TIMEOUT_S,
    InProcessCluster,
    count_modelled_rows,
    run_scenario,
    wait_for_row_count,
    wait_until,
)
from tests.views.test_publishing import count_stored_rows


def test_expired_rows_do_not_return_when_every_model_file_is_lost(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table(retention_us=300_000)
        tick = await cluster.insert_rows(schema, 20_000)

        async def have_rows_expired():
            view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
            return view.get_retained_tick(schema) >= tick

        await wait_until(have_rows_expired)
        schema = msgspec.structs.replace(schema, retention_us=10**12)
        await cluster.coordinator.commit_transaction({}, {get_table_key(schema.name): encode_record(schema)})
        before = await cluster.acquire_view(await cluster.insert_rows(schema, 5))
        await cluster.restart_nodes(deletes_models=True)
        after = await cluster.acquire_view(await cluster.insert_rows(schema, 1))
        assert (after.count_rows(schema), after.get_retained_tick(schema)) == (6, before.get_retained_tick(schema))
        await wait_for_row_count(cluster.views, schema, 6)

    run_scenario(tmp_path, scenario)


def test_models_lose_the_rows_that_a_recovered_shard_lost(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()
        for _ in range(2):
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 10_000))
        request = DropRowsRequest(1, schema.table_id, view.tick)
        await ShardClient(cluster.context).call_primary(1, DROP_ROWS, request, TIMEOUT_S)
        await force_recovery(cluster.coordinator, 1, cluster.context.topology.epochs[1].primary)
        await cluster.acquire_view(await cluster.insert_rows(schema, 3000))
        row_count = await count_stored_rows(cluster, schema)
        assert 3000 < row_count < 23_000
        await wait_for_row_count(cluster.views, schema, row_count)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        assert count_modelled_rows(await cluster.acquire_view(), schema) == row_count

    run_scenario(tmp_path, scenario)


def test_models_of_an_older_format_are_retrained_from_rows(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 20_000)
        await cluster.views.optimize_table(schema, TIMEOUT_S)
        await cluster.acquire_view(await cluster.insert_rows(schema, 7))
        await cluster.restart_nodes()
        for module in (view_module, remote_tasks):
            monkeypatch.setattr(module, "MODEL_FORMAT_VERSION", MODEL_FORMAT_VERSION + 1)
        with monkeypatch.context() as patch:
            patch.setattr(training_policy.TrainingPolicy, "plan_jobs", lambda *_: [])
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 1))
            statistics = view.get_table_statistics(schema)
            assert (statistics.training_state, statistics.rebuilding_row_count) == ("rebuilding", 20_007)
            assert (view.status, view.has_models(schema)) == ("complete", False)
        await wait_for_row_count(cluster.views, schema, 20_008)
        table = (await cluster.read_manifest()).tables[schema.table_id]
        assert assess_training(table) == ("ok", None)
        assert {model.format_version for model in table.models} == {MODEL_FORMAT_VERSION + 1}

    run_scenario(tmp_path, scenario)


def test_model_files_survive_the_replacement_of_every_node(tmp_path, monkeypatch):
    monkeypatch.setattr(file_audit, "AUDIT_INTERVAL_S", 0.3)
    monkeypatch.setattr(handover, "CHECK_INTERVAL_S", 0.1)

    async def scenario(cluster):
        schemas = [await cluster.create_table(f"table_{index}") for index in range(20)]
        await asyncio.gather(*(cluster.insert_rows(schema, 50) for schema in schemas))
        await asyncio.gather(*(cluster.views.optimize_table(schema, TIMEOUT_S) for schema in schemas))
        digests = {file.digest for file in (await cluster.read_manifest()).iterate_files()}
        new_ids, topology = {"node-3", "node-4", "node-5"}, cluster.context.topology
        for node_id in new_ids:
            cluster.start_node(node_id)

        async def have_nodes_joined():
            return new_ids <= topology.nodes.keys()

        await wait_until(have_nodes_joined)
        for node_id in cluster.node_ids:
            await asyncio.wait_for(admin.drain_node(cluster.context, node_id, lambda _: None), TIMEOUT_S)
            assert await count_dependent_files(cluster.context, node_id) == 0
            await admin.unregister_node(cluster.context, node_id)  # Its process keeps running.
        view = await cluster.acquire_view(await cluster.views.read_acknowledged_tick())
        assert view.status == "complete" and topology.controller.node_id in new_ids
        assert {file.digest for file in (await cluster.read_manifest()).iterate_files()} == digests
        for digest in digests:
            assert len({path.parts[-3] for path in cluster.find_copies(digest)} & new_ids) >= 2

    run_scenario(tmp_path, scenario)


async def read_view_record(cluster):
    return decode_view((await cluster.coordinator.read_entry(VIEW_KEY)).value, ViewRecord)


def test_manifest_has_a_copy_outside_the_replicas_of_any_shard(tmp_path):
    async def scenario(cluster):
        schema = await cluster.create_table()

        async def has_four_copies():
            await cluster.acquire_view(await cluster.insert_rows(schema, 1))
            reference = (await read_view_record(cluster)).manifest
            return len(set(reference.holders)) == len(cluster.find_copies(reference.digest)) == 4

        await wait_until(has_four_copies)

    run_scenario(tmp_path, scenario, node_count=5)


def test_gateway_restores_the_manifest_when_every_copy_and_a_shard_are_lost(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        before = await cluster.acquire_view(await cluster.insert_rows(schema, 500))
        monkeypatch.setattr(deltas, "LAG_TIMEOUT_S", 1.0)
        lost_ids = cluster.context.topology.shards[0].replicas[:2]
        await cluster.stop_nodes(*cluster.node_ids)
        record = await read_view_record(cluster)
        for path in cluster.find_copies(record.manifest.digest):
            path.unlink()
        for node_id in set(cluster.node_ids).difference(lost_ids):
            cluster.start_node(node_id)
        after = await cluster.acquire_view(record.tick + 1)
        assert (after.status, count_modelled_rows(after, schema)) == ("partial", 500)
        assert (await wait_until(cluster.read_manifest)).lagging_shards[0] >= before.tick

    run_scenario(tmp_path, scenario, node_count=5)


def test_audit_adds_a_host_when_all_copies_share_one(tmp_path, monkeypatch):
    monkeypatch.setattr(file_audit, "AUDIT_INTERVAL_S", 0.3)

    def list_first_host(nodes, *_):
        return [node.node_id for node in nodes if node.host_id == "server-0"]

    async def scenario():
        async with InProcessCluster(tmp_path, node_count=4, nodes_per_host=2) as cluster:
            schema = await cluster.create_table()

            async def count_hosts():
                file = (await cluster.read_manifest()).tables[schema.table_id].models[0].file
                holders = {path.parts[-3] for path in cluster.find_copies(file.digest)}.intersection(file.holders)
                return len({cluster.context.topology.nodes[node_id].host_id for node_id in holders})

            async def has_two_hosts():
                return await count_hosts() == 2

            with monkeypatch.context() as patch:
                patch.setattr(model_transfer, "order_holders", list_first_host)
                await cluster.insert_rows(schema, 50)
                await cluster.views.optimize_table(schema, TIMEOUT_S)
                assert await count_hosts() == 1
            await wait_until(has_two_hosts)

    asyncio.run(scenario())
