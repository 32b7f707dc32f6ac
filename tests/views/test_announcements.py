"""A gateway without the coordinator answers at each step of a publication and of a change of the catalog."""

import asyncio

import pytest

from draftmark.controller.publisher import Publisher
from draftmark.controller.view import VIEW_KEY
from draftmark.coordinator.witnesses import ANNOUNCE_VIEW
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.witness_reader import WitnessReader
from draftmark.rpc import RpcClient
from draftmark.sql.parsing.parser import parse_statement
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_until
from tests.views.test_witnesses import read_record, start_gateway, stop_publishing


async def raise_unavailable(*_):
    raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")


async def start_cut_gateway(cluster, monkeypatch):
    """Return a ViewCache with a view of the current witnesses, and a function that cuts it from the coordinator."""
    coordinator, views = await start_gateway(cluster)
    await cluster.views.acquire_current_view(TIMEOUT_S)
    await views.acquire_current_view(TIMEOUT_S)

    def cut_gateway():
        coordinator.is_cut = True
        monkeypatch.setattr(views.witnesses, "confirm_through_nodes", raise_unavailable)

    return coordinator, views, cut_gateway


@pytest.mark.parametrize("is_committed", [False, True])
def test_view_that_no_gateway_has_served_does_not_stop_estimates(tmp_path, monkeypatch, is_committed):
    async def scenario(cluster):
        _, views, cut_gateway = await start_cut_gateway(cluster, monkeypatch)
        write_key, has_outage = Publisher._write_key, asyncio.Event()

        async def write_until_outage(publisher, key, *arguments):
            if key != VIEW_KEY:
                return await write_key(publisher, key, *arguments)
            await views.acquire_view(0, TIMEOUT_S)
            await cluster.views.acquire_view(0, TIMEOUT_S)
            cut_gateway()
            monkeypatch.setattr(cluster.views._floor, "confirm_view", raise_unavailable)
            monkeypatch.setattr(WitnessReader, "confirm_through_nodes", raise_unavailable)
            if is_committed:
                await write_key(publisher, key, *arguments)
            has_outage.set()
            await asyncio.Future()

        monkeypatch.setattr(Publisher, "_write_key", write_until_outage)
        await has_outage.wait()
        tick = (await views.acquire_view(0, TIMEOUT_S)).tick
        assert tick == cluster.views.latest_view.tick
        assert ((await read_record(cluster)).tick > tick) == is_committed

    run_scenario(tmp_path, scenario)


def test_cut_gateway_loads_each_view_that_another_has_served(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        _, views, cut_gateway = await start_cut_gateway(cluster, monkeypatch)
        cut_gateway()
        monkeypatch.setattr("draftmark.gateway.view_cache._ANNOUNCED_LOAD_TIMEOUT_S", TIMEOUT_S)
        for row_count in (100, 200, 300):
            served = await cluster.acquire_view(await cluster.insert_rows(schema, 100))
            view = await views.acquire_view(0, TIMEOUT_S, schema.table_id)
            assert view.tick >= served.tick and count_modelled_rows(view, schema) == row_count

    run_scenario(tmp_path, scenario)


@pytest.mark.parametrize("can_controller_announce", [False, True])
def test_view_is_served_only_after_an_announcement(tmp_path, monkeypatch, can_controller_announce):
    async def call_without_announcements(client, address, method, *arguments, **options):
        if method is ANNOUNCE_VIEW and (client is gateway_client or not can_controller_announce):
            await raise_unavailable()
        return await call(client, address, method, *arguments, **options)

    async def scenario(cluster):
        nonlocal gateway_client
        await cluster.views.acquire_current_view(TIMEOUT_S)
        gateway_client = cluster.context.rpc_client
        monkeypatch.setattr(RpcClient, "call", call_without_announcements)
        tick = await cluster.views.read_acknowledged_tick()

        async def is_published():
            return (await read_record(cluster)).tick >= tick

        await wait_until(is_published)
        if can_controller_announce:
            assert (await cluster.views.acquire_view(tick, TIMEOUT_S)).tick >= tick
        else:  # The witnesses would still confirm the previous view to another gateway.
            assert (await wait_until(lambda: cluster.views.acquire_view(0, 1))).tick < tick

    call, gateway_client = RpcClient.call, None
    run_scenario(tmp_path, scenario)


def test_cut_gateway_loads_changes_of_the_catalog_from_a_witness(tmp_path, monkeypatch):
    async def scenario(cluster):
        coordinator, views, cut_gateway = await start_cut_gateway(cluster, monkeypatch)
        writer, reader = Catalog(cluster.context.coordinator, "token"), Catalog(coordinator, "t", None, views.witnesses)
        await stop_publishing(cluster, views, monkeypatch)
        await reader.refresh(TIMEOUT_S)
        cut_gateway()
        coordinator.read_recent_prefix = raise_unavailable
        await change_catalog(writer, parse_statement("CREATE TABLE empty (k BIGINT)"), TIMEOUT_S)
        await reader.refresh(TIMEOUT_S, is_read=True)
        schemas = [reader.tables["empty"]]
        await reader.confirm_tables(schemas, views.latest_view, TIMEOUT_S)
        await change_catalog(writer, parse_statement("DROP TABLE empty"), TIMEOUT_S)
        with pytest.raises(DraftmarkError, match="was dropped"):
            await reader.confirm_tables(schemas, views.latest_view, TIMEOUT_S)

    run_scenario(tmp_path, scenario)


def test_table_whose_drop_was_not_copied_is_not_taken_for_empty(tmp_path, monkeypatch):
    async def scenario(cluster):
        writer = Catalog(cluster.context.coordinator, "token")
        await change_catalog(writer, parse_statement("CREATE TABLE dropped (k BIGINT)"), TIMEOUT_S)
        coordinator, views, cut_gateway = await start_cut_gateway(cluster, monkeypatch)
        reader = Catalog(coordinator, "t", None, views.witnesses)
        await reader.refresh(TIMEOUT_S)
        schemas = [reader.tables["dropped"]]
        cut_gateway()
        # As if the writer had failed between its commit and the copies.
        await change_catalog(Catalog(cluster.coordinator, "token"), parse_statement("DROP TABLE dropped"), TIMEOUT_S)
        await cluster.views.acquire_current_view(TIMEOUT_S)
        with pytest.raises(DraftmarkError, match="was dropped"):
            await reader.confirm_tables(schemas, views.latest_view, TIMEOUT_S)

    monkeypatch.setattr("draftmark.coordinator.copies.REFRESH_INTERVAL_S", 3600)
    run_scenario(tmp_path, scenario)


@pytest.mark.xfail(strict=True, raises=DraftmarkError, reason="that witness may be the only one that has a later view")
def test_estimates_continue_without_the_coordinator_and_one_witness(tmp_path, monkeypatch):
    async def scenario(cluster):
        _, views, cut_gateway = await start_cut_gateway(cluster, monkeypatch)
        tick = await stop_publishing(cluster, views, monkeypatch)
        cut_gateway()
        controller_id = cluster.context.topology.controller.node_id
        await cluster.stop_nodes(next(each for each in cluster.node_ids if each != controller_id))
        assert (await views.acquire_view(0, 1)).tick == tick

    run_scenario(tmp_path, scenario)
