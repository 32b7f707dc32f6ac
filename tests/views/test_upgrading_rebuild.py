"""A rebuild of the coordinator from the copy of an earlier version is also an upgrade."""

from draftmark.cluster import rebuild
from draftmark.coordinator.base import INCARNATION_KEY, VersionedValue
from draftmark.coordinator.records import decode_record
from draftmark.replication.lost_keys import LOST_KEYS_KEY, LostKeys
from draftmark.replication.override import force_recovery
from tests.views.harness import run_scenario
from tests.views.test_lost_coordinator_data import rebuild_from_nodes


def test_rebuild_records_the_keys_that_an_earlier_override_may_have_lost(tmp_path, monkeypatch):
    def plan_from_format_2(copy, inventories):
        value, revision = copy[INCARNATION_KEY]
        copy[INCARNATION_KEY] = VersionedValue(value.rpartition(b"/")[0] + b"/2", revision)
        return plan_rebuild(copy, inventories)

    async def scenario(cluster):
        schema = await cluster.create_table()
        await cluster.insert_rows(schema, 100)
        await force_recovery(cluster.coordinator, 0, "node-0")
        await cluster.insert_rows(schema, 100)
        await cluster.context.copies.refresh_copies()
        await cluster.stop_nodes("node-0")
        await rebuild_from_nodes(cluster, ["node-0"])
        entry = await cluster.coordinator.read_entry(LOST_KEYS_KEY)
        (record,) = decode_record(entry.value, list[LostKeys])
        assert (record.table_id, record.shard_ids) == (schema.table_id, (0,))

    plan_rebuild = rebuild.plan_rebuild
    monkeypatch.setattr(rebuild, "plan_rebuild", plan_from_format_2)
    run_scenario(tmp_path, scenario, node_count=1)
