"""A node upgrades the records of format version 1, which processes of that version then cannot use."""

import asyncio

import pytest

from draftmark.cluster.admin import apply_setting_changes
from draftmark.controller.view import VIEW_KEY, ViewRecord, encode_view
from draftmark.coordinator.base import INCARNATION_KEY
from draftmark.coordinator.memory import MemoryCoordinator
from draftmark.coordinator.records import CONTROLLER_KEY, SETTINGS_KEY, ClusterSettings, decode_record
from draftmark.errors import DraftmarkError
from draftmark.gateway.catalog import USERS_PREFIX, VERSION_KEY, Catalog
from draftmark.gateway.users import UserRecord
from draftmark.node.joining import create_or_join_cluster
from draftmark.storage.model_files import FileReference

OLD_SETTINGS = b'{"format_version": 1, "replica_replacement_delay_s": 86400, "audit_cores_per_shard": null}'


@pytest.mark.parametrize("incarnation", [None, b"cluster", b"cluster/3"])
def test_each_check_of_a_version_1_process_fails_once_a_node_has_joined(incarnation):
    async def run():
        coordinator, view = MemoryCoordinator(), encode_view(ViewRecord(1, FileReference("digest", 1, ())))
        values = {INCARNATION_KEY: incarnation, SETTINGS_KEY: OLD_SETTINGS, VERSION_KEY: b"1", CONTROLLER_KEY: b"{}"}
        revision = await coordinator.commit_transaction({}, values | {VIEW_KEY: b"\x01" + view[1:]})
        assert await create_or_join_cluster(coordinator) != incarnation  # Every fenced write compares it.
        entries = await coordinator.read_prefix("")
        expected_settings = ClusterSettings(format_version=2, replica_replacement_delay_s=86400)
        assert decode_record(entries[SETTINGS_KEY].value, ClusterSettings) == expected_settings
        assert CONTROLLER_KEY not in entries and entries[VERSION_KEY].revision > revision
        assert entries[VIEW_KEY].value == view
        with pytest.raises(DraftmarkError, match="upgrade this gateway"):  # As such a gateway loads the catalog.
            for entry in (await coordinator.read_prefix(USERS_PREFIX)).values():
                decode_record(entry.value, UserRecord)
        await (catalog := Catalog(coordinator, "token")).refresh(30)
        assert list(catalog.users) == ["draftmark"]

    asyncio.run(run())


@pytest.mark.parametrize("value", ["inf", "-inf", "nan", "-1", str(2**63 + 2**20)])
@pytest.mark.parametrize("name", ["audit_cores_per_shard", "controller_timeout_s", "model_budget_bytes"])
def test_setting_that_cannot_be_stored_is_refused(name, value):
    with pytest.raises(DraftmarkError, match="invalid setting"):
        apply_setting_changes(ClusterSettings(), {name: value})
