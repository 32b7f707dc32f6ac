import asyncio
import copy
import shutil
import time

import pytest

from draftmark.cluster.admin import set_draining
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.publisher import Publisher
from draftmark.controller.view import VIEW_KEY, ViewRecord, decode_view, encode_view
from draftmark.coordinator import copies
from draftmark.coordinator.copies import COPY_VIEW
from draftmark.coordinator.records import CATALOG_VERSION_KEY
from draftmark.coordinator.witnesses import READ_WITNESS, WITNESS_LEASE_S
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway import catalog
from draftmark.gateway.catalog import Catalog
from draftmark.gateway.ddl import change_catalog
from draftmark.gateway.view_cache import ViewCache
from draftmark.rpc import RpcClient
from draftmark.sql.parsing.statements import CreateUser, DropUser
from tests.views.harness import TIMEOUT_S, count_modelled_rows, run_scenario, wait_until


class CutCoordinator:
    """One gateway's client, whose majority reads fail while `is_cut`."""

    def __init__(self, coordinator):
        self._coordinator, self.is_cut = coordinator, False

    def __getattr__(self, name):
        return getattr(self._coordinator, name)

    async def read_majority(self, key, min_revision=0):
        if self.is_cut:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")
        return await self._coordinator.read_majority(key, min_revision)


async def start_gateway(cluster):
    context = copy.copy(cluster.context)
    context.coordinator = CutCoordinator(context.coordinator)
    views = ViewCache(context)
    cluster._stack.push_async_callback(views.close)
    await views.start()
    return context.coordinator, views


def block_confirmations(monkeypatch, views):
    monkeypatch.setattr(views.witnesses, "confirm_through_nodes", lambda _: asyncio.Event().wait())
    monkeypatch.setattr(views.witnesses, "_observe_announcement", lambda _: None)


async def read_record(cluster):
    return decode_view((await cluster.coordinator.read_entry(VIEW_KEY)).value, ViewRecord)


async def stop_publishing(cluster, views, monkeypatch):
    """Return the last view's tick, once `views` has it and no witness has started after it."""
    await cluster.views.acquire_current_view(TIMEOUT_S)
    is_stopped = asyncio.Event()

    async def block_publication(*_):
        is_stopped.set()
        await asyncio.Future()

    monkeypatch.setattr("draftmark.controller.publisher.Publisher._publish_view", block_publication)
    await is_stopped.wait()
    return (await views.acquire_view(0, TIMEOUT_S)).tick


async def has_lease(views):
    return await views.witnesses.confirm_view()


def test_estimates_continue_without_a_quorum_only_while_every_witness_confirms_the_view(tmp_path, monkeypatch):
    async def scenario(cluster):
        schema = await cluster.create_table()
        coordinator, views = await start_gateway(cluster)
        await cluster.acquire_view(await cluster.insert_rows(schema, 100))
        tick = await stop_publishing(cluster, views, monkeypatch)
        coordinator.is_cut = True
        view = await wait_until(lambda: views.acquire_view(0, TIMEOUT_S, schema.table_id))
        assert (view.tick, count_modelled_rows(view, schema)) == (tick, 100)
        with monkeypatch.context() as patch:
            patch.setattr("draftmark.gateway.watermark.FRESHNESS_LIMIT_S", -1)
            assert (await wait_until(lambda: views.acquire_view(0, TIMEOUT_S))).status == "stale"

        node_id = next(each for each in cluster.node_ids if each != cluster.context.topology.controller.node_id)
        await cluster.stop_nodes(node_id)
        await asyncio.sleep(WITNESS_LEASE_S)
        with pytest.raises(DraftmarkError, match="majority of the coordinator"):
            await views.acquire_view(0, TIMEOUT_S)

        shutil.rmtree(cluster.directory / node_id)  # It cannot know which of the issued ticks it has stored.
        cluster.start_node(node_id)
        context, request = cluster.context, (cluster.coordinator.incarnation, tick)
        state = await wait_until(
            lambda: context.rpc_client.call(context.topology.nodes[node_id].address, READ_WITNESS, request, 1)
        )
        assert state.tick > tick

    run_scenario(tmp_path, scenario)


def test_gateway_that_is_cut_from_a_live_quorum_never_serves_a_replaced_view(tmp_path, monkeypatch):
    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        block_confirmations(monkeypatch, views)
        coordinator.is_cut = True
        await has_lease(views)
        await cluster.views.acquire_current_view(TIMEOUT_S)
        assert not await has_lease(views)
        with pytest.raises(DraftmarkError, match="majority of the coordinator"):
            await views.acquire_view(0, TIMEOUT_S)

    run_scenario(tmp_path, scenario)


def test_gateway_whose_clocks_were_stopped_never_serves_a_replaced_view(tmp_path, monkeypatch):
    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        block_confirmations(monkeypatch, views)
        monkeypatch.setattr(views.witnesses, "has_lease", lambda: True)  # By its clocks, the lease never ends.
        coordinator.is_cut = True
        await cluster.views.acquire_current_view(TIMEOUT_S)
        with pytest.raises(DraftmarkError, match="majority of the coordinator"):
            await views.acquire_view(0, TIMEOUT_S)

    run_scenario(tmp_path, scenario)


def test_witness_acknowledges_a_later_view_only_after_its_lease(tmp_path, monkeypatch):
    async def scenario(cluster):
        await stop_publishing(cluster, cluster.views, monkeypatch)
        record, context = await read_record(cluster), cluster.context
        assert sorted(record.witness_ids) == cluster.node_ids
        address, incarnation = context.topology.nodes["node-0"].address, cluster.coordinator.incarnation
        sent_at_s = time.monotonic()
        state = await context.rpc_client.call(address, READ_WITNESS, (incarnation, record.tick), TIMEOUT_S)
        assert state.tick <= record.tick
        next_view = encode_view(ViewRecord(record.tick + 1, record.manifest))
        await context.rpc_client.call(address, COPY_VIEW, (incarnation, next_view), TIMEOUT_S)
        assert time.monotonic() - sent_at_s > WITNESS_LEASE_S
        assert not await has_lease(cluster.views)

    run_scenario(tmp_path, scenario)


def test_view_is_not_copied_after_an_outage_that_began_after_its_tick(tmp_path, monkeypatch):
    async def scenario(cluster):
        has_failed_read, read_entry = asyncio.Event(), cluster.coordinator.read_entry

        async def fail_read(key):
            if key != CATALOG_VERSION_KEY:
                return await read_entry(key)
            has_failed_read.set()
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no quorum")

        monkeypatch.setattr(cluster.coordinator, "read_entry", fail_read)
        await asyncio.wait_for(has_failed_read.wait(), TIMEOUT_S)
        await wait_until(lambda: has_lease(cluster.views))

    run_scenario(tmp_path, scenario)


def test_view_is_copied_to_a_witness_of_the_previous_one(tmp_path, monkeypatch):
    async def scenario(cluster):
        await stop_publishing(cluster, cluster.views, monkeypatch)
        record, client = await read_record(cluster), cluster.context.copies
        node_id = next(each for each in cluster.node_ids if each != cluster.context.topology.controller.node_id)
        await cluster.stop_nodes(node_id)
        await client.copy_view(encode_view(record), 0, set, cluster.node_ids)
        with pytest.raises(DraftmarkError, match=f"needs one of {node_id}; start one, or drain all"):
            await client.copy_view(encode_view(record), 0, set, [node_id])

    run_scenario(tmp_path, scenario)


def test_witnesses_extend_the_catalog_only_for_reads_until_a_change_or_the_time_limit(tmp_path, monkeypatch):
    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        writer, reader = Catalog(cluster.context.coordinator, "token"), Catalog(coordinator, "t", None, views.witnesses)
        await change_catalog(writer, CreateUser("ann", "correct horse"), TIMEOUT_S)
        await stop_publishing(cluster, views, monkeypatch)
        await reader.refresh(TIMEOUT_S)
        coordinator.is_cut = True
        renewals = asyncio.create_task(reader.run_renewals())
        await asyncio.sleep(catalog.LEASE_S)
        await reader.ensure_lease(TIMEOUT_S, is_read=True)
        with pytest.raises(DraftmarkError, match="cannot reach the coordinator"):
            await reader.ensure_lease(0.1)
        with monkeypatch.context() as patch:
            patch.setattr(catalog, "MAX_OUTAGE_S", catalog.LEASE_S)
            assert not reader.has_read_lease()
        await reader.ensure_lease(TIMEOUT_S, is_read=True)

        await change_catalog(writer, DropUser("ann"), TIMEOUT_S)
        assert not ("ann" in reader.users and reader.has_read_lease())
        await reader.ensure_lease(TIMEOUT_S, is_read=True)
        assert "ann" not in reader.users and not reader.has_lease()
        await cancel_tasks([renewals])

    run_scenario(tmp_path, scenario)


def test_gateway_whose_majority_never_shows_a_view_has_nodes_confirm_it(tmp_path, monkeypatch):
    """Its host's link to etcd's leader is cut, so it reaches one current member and one that lags."""

    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        lagging_entry = await cluster.coordinator.read_entry(VIEW_KEY)

        async def read_across_cut(key, min_revision=0):
            if min_revision > lagging_entry.revision:
                raise DraftmarkError(ErrorCode.UNAVAILABLE, "only one member has reached the revision")
            return [lagging_entry, await cluster.coordinator.read_entry(key)]

        monkeypatch.setattr(coordinator, "read_majority", read_across_cut)
        for _ in range(2):
            tick = (await cluster.views.acquire_current_view(TIMEOUT_S)).tick
            assert (await views.acquire_view(0, TIMEOUT_S)).tick >= tick

    run_scenario(tmp_path, scenario)


class WitnessReplacement:
    """Makes node-0 the only witness, then node-1 the only holder, with no publication in between."""

    def __init__(self, cluster, monkeypatch):
        self._cluster, self._holder_id = cluster, "node-0"
        self.may_publish, self._is_suspended = asyncio.Event(), asyncio.Event()
        self.may_publish.set()
        publish_view = Publisher._publish_view

        async def publish_when_allowed(*arguments):
            if not self.may_publish.is_set():
                self._is_suspended.set()
            await self.may_publish.wait()
            await publish_view(*arguments)

        def rank_holders(topology):
            node_id = "node-1" if topology.nodes["node-0"].is_draining else self._holder_id
            return {node_id: node_id}

        monkeypatch.setattr(Publisher, "_publish_view", publish_when_allowed)
        monkeypatch.setattr(copies, "_rank_holders", rank_holders)

    async def suspend_publication(self, views):
        await self._cluster.views.acquire_current_view(TIMEOUT_S)
        self._is_suspended.clear()
        self.may_publish.clear()
        await self._is_suspended.wait()
        await views.acquire_view(0, TIMEOUT_S)

    async def replace_holder(self, is_drained):
        if is_drained:
            await set_draining(self._cluster.context, "node-0", True)
            await self._cluster.context.topology.refresh()
        else:  # As when added nodes precede it in the ranking.
            self._holder_id = "node-1"


async def create_catalogs(cluster, coordinator, views):
    writer, reader = Catalog(cluster.context.coordinator, "token"), Catalog(coordinator, "t", None, views.witnesses)
    await change_catalog(writer, CreateUser("ann", "correct horse"), TIMEOUT_S)
    await reader.refresh(TIMEOUT_S)
    return writer, reader


@pytest.mark.parametrize("is_drained", [False, True])
@pytest.mark.parametrize("is_retried", [False, True])
def test_revocation_reaches_the_witnesses_after_they_were_replaced_as_holders(
    tmp_path, monkeypatch, is_drained, is_retried
):
    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        replacement = WitnessReplacement(cluster, monkeypatch)
        writer, reader = await create_catalogs(cluster, coordinator, views)
        await replacement.suspend_publication(views)
        assert await has_lease(views) and reader.has_read_lease()
        await replacement.replace_holder(is_drained)
        if is_retried:  # The first writer has failed between its commit and the copies.
            await change_catalog(Catalog(cluster.coordinator, "token"), DropUser("ann"), TIMEOUT_S)
            with pytest.raises(DraftmarkError, match="does not exist"):
                await change_catalog(writer, DropUser("ann"), TIMEOUT_S)
        else:
            await change_catalog(writer, DropUser("ann"), TIMEOUT_S)
        await has_lease(views)
        assert "ann" in reader.users and not reader.has_read_lease()

    monkeypatch.setattr(copies, "REFRESH_INTERVAL_S", 3600)
    run_scenario(tmp_path, scenario, node_count=4)


def test_view_with_new_witnesses_does_not_confirm_a_catalog_from_before_a_revocation(tmp_path, monkeypatch):
    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        replacement = WitnessReplacement(cluster, monkeypatch)
        writer, reader = await create_catalogs(cluster, coordinator, views)
        await replacement.suspend_publication(views)
        await change_catalog(writer, DropUser("ann"), TIMEOUT_S)
        await replacement.replace_holder(is_drained=False)
        replacement.may_publish.set()
        await replacement.suspend_publication(views)
        assert views.witnesses.view.witness_ids == ("node-1",)
        await wait_until(lambda: has_lease(views))
        assert "ann" in reader.users and not reader.has_read_lease()

    monkeypatch.setattr(copies, "REFRESH_INTERVAL_S", 3600)
    run_scenario(tmp_path, scenario, node_count=4)


@pytest.mark.parametrize("replacement_cause", ["ranking", "unseen drain", "drain behind a cut link"])
def test_replaced_witnesses_never_confirm_a_replaced_view(tmp_path, monkeypatch, replacement_cause):
    async def call_across_cut(client, address, method, *arguments, **options):
        if method is COPY_VIEW and address in cut_addresses:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "the link is cut")
        return await call(client, address, method, *arguments, **options)

    async def scenario(cluster):
        coordinator, views = await start_gateway(cluster)
        replacement = WitnessReplacement(cluster, monkeypatch)
        await replacement.suspend_publication(views)
        assert await has_lease(views)
        block_confirmations(monkeypatch, views)
        coordinator.is_cut = True
        await replacement.replace_holder(is_drained=replacement_cause != "ranking")
        if replacement_cause == "unseen drain":
            monkeypatch.setattr("draftmark.node.coordinator_copy.is_retired", lambda *_: False)
        elif replacement_cause == "drain behind a cut link":
            cut_addresses.add(cluster.context.topology.nodes["node-0"].address)
        replacement.may_publish.set()
        assert (await cluster.views.acquire_current_view(TIMEOUT_S)).tick > views.latest_view.tick
        with pytest.raises(DraftmarkError, match="majority of the coordinator"):
            await views.acquire_view(0, TIMEOUT_S)

    call, cut_addresses = RpcClient.call, set()
    monkeypatch.setattr(RpcClient, "call", call_across_cut)
    run_scenario(tmp_path, scenario, node_count=4)
