"""An upgrade makes the shards that an earlier version overrode refuse the keys that they may have lost."""

import asyncio

import pytest

from draftmark.catalog.schema import TableOrigin, TableSchema
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import EpochRecord, decode_record, encode_record, get_epoch_key, get_table_key
from draftmark.replication.lost_keys import LOST_KEYS_KEY, LostKeys
from tests.coordinator.test_format_upgrade import join_as_node, shorten_probes  # noqa: F401


def describe_table(name, **fields):
    return {get_table_key(name): encode_record(TableSchema(name, (), name, **fields)), f"routing/{name}/0": b"{}"}


@pytest.mark.parametrize(
    ("incarnation", "override_count", "expected_names"),
    [
        (b"cluster/0/2", 0, []),
        (b"cluster/0/2", 1, ["earlier"]),
        (b"cluster/0/2", 5, ["earlier", "restored"]),
        (b"cluster/1/2", 1, ["earlier", "later", "restored"]),
        (b"cluster/0", 1, ["earlier", "later", "restored"]),
    ],
)
def test_upgrade_records_the_lost_keys(tmp_path, incarnation, override_count, expected_names):
    """Only the table "earlier" has rows from before the write of `incarnation`."""

    async def upgrade_cluster():
        coordinator = MemoryCoordinator()
        epochs = [EpochRecord(key, 3, generation=int(key < override_count), recovered_tick=70) for key in range(6)]
        for writes in (
            describe_table("earlier"),
            {INCARNATION_KEY: incarnation},
            describe_table("later") | describe_table("restored", origin=TableOrigin("", 1, "", 0)),
            {get_epoch_key(each.shard_id): encode_record(each) for each in epochs},
        ):
            await coordinator.commit_transaction({}, writes)
        await join_as_node(tmp_path, coordinator)
        entry = await coordinator.read_entry(LOST_KEYS_KEY)
        return decode_record(entry.value, list[LostKeys]) if entry else []

    records = sorted(asyncio.run(upgrade_cluster()), key=lambda each: each.table_id)
    assert records == [LostKeys(name, tuple(range(override_count)), 70) for name in expected_names]
