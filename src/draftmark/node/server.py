"""The entry point of a node process."""

import copy
import logging
import sys
from dataclasses import replace
from functools import partial

from draftmark.concurrency.tasks import gather_or_cancel
from draftmark.controller.deletions import prune_deletion_records
from draftmark.controller.election import Term, run_controller_election
from draftmark.controller.handover import HandoverMonitor
from draftmark.controller.liveness import LivenessMonitor
from draftmark.controller.membership import run_membership
from draftmark.controller.publisher import Publisher
from draftmark.controller.reconciliation import reconcile_tables
from draftmark.coordinator.base import Coordinator
from draftmark.coordinator.context import ProcessContext, open_context, register_node
from draftmark.coordinator.incarnations import serve_incarnation
from draftmark.node.backup_service import open_backup_service
from draftmark.node.coordinator_copy import open_copy_service, register_acceptance_service, store_node_records
from draftmark.node.data_directory import DataDirectory
from draftmark.node.export_service import register_export_service
from draftmark.node.full_disk import wait_for_disk_space
from draftmark.node.joining import join_cluster, verify_coordinator
from draftmark.node.key_migration import migrate_keys, register_key_migration
from draftmark.node.model_service import open_model_service, serve_model_reads
from draftmark.node.query_log_store import QueryLogStore
from draftmark.node.quota_store import QuotaStore
from draftmark.node.replica_host import open_replica_host
from draftmark.node.scan_service import register_scan_service
from draftmark.node.write_service import register_write_service
from draftmark.process.config import NodeConfig
from draftmark.process.heap import trim_heap_periodically
from draftmark.storage.disk_space import is_disk_full
from draftmark.storage.files import run_disk_io

logger = logging.getLogger(__name__)

# The event loop and a tick's deltas release the GIL often, and then wait this long for it beside a training thread.
# A shorter interval lets preempted training threads hold the GIL more often; see journal/ticks-under-load.md.
_SWITCH_INTERVAL_S = 0.0005


async def run_node(config: NodeConfig, coordinator: Coordinator | None = None) -> None:
    """Serve until cancelled. Raises the error, such as a failed fsync, that stopped the node's replicas."""
    sys.setswitchinterval(_SWITCH_INTERVAL_S)
    directory = DataDirectory(config.data_directory)
    with directory.hold_lock():
        if identity := directory.read_identity():  # Another node's files must not count as evidence of this one.
            directory.verify_identity(identity.cluster_id, config.node_id)
        serve = partial(_serve_node, config, directory)
        if coordinator is None:
            await serve_incarnation(config, serve, partial(join_cluster, config, directory))
        else:
            await serve(coordinator)


async def _serve_node(config: NodeConfig, directory: DataDirectory, coordinator: Coordinator) -> None:
    """After a write has failed for lack of space, start again from the disk, as a new process would."""
    failure: OSError | None = None
    while True:
        async with open_context(config, coordinator) as context:
            config = replace(config, port=int(context.address.rpartition(":")[2]))
            await verify_coordinator(context, directory)
            # Gateways need only these two, so they answer while the coordinator refuses this node's registration.
            register_acceptance_service(context, directory)
            serve_model_reads(context)
            if failure is not None:
                await wait_for_disk_space(context, directory, failure)
            try:
                await _run_services(context, directory)
            except OSError as error:
                if not is_disk_full(error):
                    raise
                failure = OSError(error.errno, error.strerror)  # Its traceback would keep the replicas in memory.


async def _run_services(context: ProcessContext, directory: DataDirectory) -> None:
    config, backup_context = context.node_config, copy.copy(context)
    backup_context.require_copies()  # A restore stores no row under a routing map that a rebuild would lose.
    async with (
        open_replica_host(context, directory) as host,
        open_model_service(context, host) as distributor,
        open_backup_service(backup_context, host),
        open_copy_service(context, directory.coordinator_copy_path) as copy_service,
    ):
        register_write_service(context, host)
        register_scan_service(context, host)
        register_export_service(context, host)
        register_key_migration(context, host)
        QueryLogStore().register_methods(context.rpc_server)
        QuotaStore().register_methods(context.rpc_server)
        context.silent_nodes.add_listener(distributor.suspects.add)
        handover = HandoverMonitor(context, lambda: host.is_slow)

        async def run_controller(term: Term) -> None:
            if term.silent_node_id:  # The first round of pings ends too late for the first tick.
                distributor.suspects.add(term.silent_node_id)
            liveness = LivenessMonitor(context, distributor.suspects)
            await gather_or_cancel(
                [
                    liveness.run(),
                    context.copies.run_refreshes(),
                    handover.monitor_term(liveness),
                    reconcile_tables(context, term),
                    migrate_keys(context, term),
                    prune_deletion_records(context),
                    run_membership(context, term, liveness),
                    Publisher(context, term, distributor, liveness).run(),
                ]
            )

        async def run_election() -> None:
            await context.copies.wait_for_acceptance()
            await run_disk_io(directory.mark_verified)
            election = run_controller_election(context, run_controller, lambda: handover.find_problem() is None)
            # The revisions of an outdated coordinator would count as evidence against the current one.
            await gather_or_cancel([store_node_records(context), election])

        await register_node(context)
        logger.info("%s is serving at %s", config.node_id, context.address)
        await gather_or_cancel(
            [
                host.wait_for_failure(),
                copy_service.wait_for_failure(),
                context.topology.watch_refusal(),
                run_election(),
                trim_heap_periodically(),  # A report's grids follow its plan, and can be large even for few rows.
            ]
        )
