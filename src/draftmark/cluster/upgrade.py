"""`draftmark cluster finalize-upgrade`: ends a rolling upgrade. See draftmark/process/formats.py."""

from draftmark.cluster.rebuild import format_node_ids
from draftmark.controller.model_messages import LIST_EARLIER_GATEWAYS
from draftmark.coordinator.base import ABSENT_ENTRY
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.incarnations import plan_version_change
from draftmark.coordinator.records import LAST_REGISTRATION_KEY, SETTINGS_KEY
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.formats import FORMAT_VERSION

_TIMEOUT_S = 15.0


async def finalize_upgrade(context: ProcessContext) -> bool:
    """Raise the cluster to the format version of this release. Return False if it has that version already."""
    topology = context.topology
    while True:
        registration = await context.coordinator.read_entry(LAST_REGISTRATION_KEY) or ABSENT_ENTRY
        await topology.refresh()
        topology.check_refusal()
        if topology.settings.format_version == FORMAT_VERSION:
            await context.copies.refresh_copies()
            return False
        expected = {SETTINGS_KEY: topology.get_revision(SETTINGS_KEY), LAST_REGISTRATION_KEY: registration.revision}
        writes = plan_version_change(topology.settings, FORMAT_VERSION)
        await _require_upgraded_processes(context)
        if revision := await topology.commit_transaction(expected, writes):
            await context.copies.wait_for_copies(revision)
            return True


async def _require_upgraded_processes(context: ProcessContext) -> None:
    """A stopped node counts too. Gateways have no record, so the controller lists those that report to it."""
    topology = context.topology
    names = [node_id for node_id, node in topology.nodes.items() if node.format_version < FORMAT_VERSION]
    if not names:
        if topology.controller is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "no controller is elected; run this command again")
        address = topology.controller.address
        names = await context.rpc_client.call(address, LIST_EARLIER_GATEWAYS, FORMAT_VERSION, _TIMEOUT_S)
    if names:
        raise DraftmarkError(
            ErrorCode.INVALID_REQUEST,
            f"{format_node_ids(names)} last ran a format version before {FORMAT_VERSION}. Nothing was changed: "
            "start them with this version of Draftmark, or remove them",
        )
