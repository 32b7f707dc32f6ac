"""Models agree with the rows again after the loss of files or rows, a change of format, and the removal of nodes."""

import asyncio

import msgspec

from draftmark.cluster import admin
from draftmark.controller import file_audit, handover, training_policy
from draftmark.controller.health import assess_training, count_dependent_files
from draftmark.coordinator.records import encode_record, get_table_key
from draftmark.ingest.messages import DROP_ROWS, DropRowsRequest
from draftmark.model import container
from draftmark.replication.client import ShardClient
from draftmark.replication.override import force_recovery
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_for_row_count, wait_until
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
        monkeypatch.setattr(container, "FORMAT_VERSION", container.FORMAT_VERSION + 1)
        with monkeypatch.context() as patch:
            patch.setattr(training_policy.TrainingPolicy, "plan_background", lambda *_: [])
            view = await cluster.acquire_view(await cluster.insert_rows(schema, 1))
            statistics = view.get_table_statistics(schema)
            assert (statistics.training_state, statistics.rebuilding_row_count) == ("rebuilding", 20_007)
            assert (view.status, view.has_models(schema)) == ("complete", False)
        await wait_for_row_count(cluster.views, schema, 20_008)
        table = (await cluster.read_manifest()).tables[schema.table_id]
        assert assess_training(table) == ("ok", None)
        assert {model.format_version for model in table.models} == {container.FORMAT_VERSION}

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
