"""The controller's main loop: issue a tick, model its rows, let gateways prefetch, publish the watermark."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Iterator, Mapping

import msgspec

from draftmark.catalog.replaced_rows import get_keyed_table_id, list_stored_schemas
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import Signal, cancel_tasks, gather_or_cancel
from draftmark.controller.announcer import ViewAnnouncer
from draftmark.controller.cadence import Cadence, GatewayTracker
from draftmark.controller.clock import CLOCK_KEY, ClockRecord, ClusterClock, TickGap
from draftmark.controller.deletions import deliver_tombstones
from draftmark.controller.deltas import DeltaCollector
from draftmark.controller.election import Resignation, Term
from draftmark.controller.file_audit import FileAuditor
from draftmark.controller.liveness import LivenessMonitor
from draftmark.controller.model_messages import (
    LIST_EARLIER_GATEWAYS,
    POLL_CONTROLLER,
    POLL_INTERVAL_S,
    REPORT_DEMAND,
    ControllerReport,
    GatewayReport,
)
from draftmark.controller.recovery import OFFER_MANIFEST, TableRecords, recount_rows
from draftmark.controller.retention import RowReclaimer
from draftmark.controller.table_updater import TableUpdater
from draftmark.controller.unloadable_models import REPORT_UNLOADABLE_FILES
from draftmark.controller.view import (
    RECOVERY_VIEW_KEY,
    VIEW_KEY,
    Cut,
    ModelRecord,
    TableView,
    ViewManifest,
    ViewRecord,
    decode_manifest,
    decode_view,
    encode_view,
)
from draftmark.coordinator.base import VersionedValue
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.inventory import AWAITED_SHARDS_KEY
from draftmark.coordinator.records import CATALOG_VERSION_KEY, TICK_KEY, decode_record, encode_record, get_table_key
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.process.stage_timer import StageTimer
from draftmark.replication.client import ShardClient
from draftmark.replication.quorum import has_write_quorum
from draftmark.rpc import Empty
from draftmark.storage.model_files import FileReference, compute_digest
from draftmark.storage.model_transfer import FileDistributor, FileDownload

logger = logging.getLogger(__name__)

PREFETCH_TIMEOUT_S = 2.0
MAX_PREFETCH_TIMEOUT_S = 6.0  # While `GatewayTracker.is_advancing`.
_RETRY_DELAY_S = 0.25
_MAX_ISSUE_DURATION_S = 2.0
# Rebuilding the manifest needs every shard, so the three nodes of one shard must not hold all its copies.
_MANIFEST_COPY_COUNT = 4


class Publisher:
    """`_manifest` always covers exactly the rows through `_tick`, whether or not that pair has been published yet."""

    def __init__(
        self, context: ProcessContext, term: Term, distributor: FileDistributor, liveness: LivenessMonitor
    ) -> None:
        self._context = context
        self._term = term
        self._distributor = distributor
        self._suspects = liveness.suspects
        self._shard_client = shard_client = ShardClient(context)
        self._cadence = Cadence()
        self._gateways = GatewayTracker()
        self._clock = ClusterClock(context, liveness.suspects)
        self._updater = TableUpdater(
            context, shard_client, liveness.suspects, self._is_prefetched, self._expedite_tick, self._clock
        )
        self._collector = DeltaCollector(context, self._updater.delta_schedulers, shard_client)
        self._reclaimer = RowReclaimer(context, shard_client)
        self._records = TableRecords(term)
        self._announcer = ViewAnnouncer(context, term)
        self._auditor = FileAuditor(context, distributor, liveness)
        self._demand_changed = Signal()
        self._staging_changed = Signal()
        self._manifest_changed = Signal()
        self._tick = 0
        self._manifest = ViewManifest()
        self._staged: tuple[ViewManifest, FileReference] | None = None
        self._published: tuple[ViewManifest, FileReference] | None = None
        self._copied: tuple[ViewManifest, FileReference] | None = None  # A rebuilt coordinator would continue from it.
        self._published_tick = 0
        self._view_record: ViewRecord | None = None  # The value of VIEW_KEY at `_revisions[VIEW_KEY]`.
        self._recounted_generations: dict[str, dict[int, int]] = {}  # By table id, until every table is recounted.
        self._loading_digest = ""
        self._offered_manifest: ViewManifest | None = (
            None  # The one with `_loading_digest`, once a gateway has sent it.
        )
        self._revisions: dict[str, int] = {}
        self._issued_tick = 0
        self._issued_at_s = time.monotonic()

    async def run(self) -> None:
        """Publish views until cancelled."""
        self._context.rpc_server.register(POLL_CONTROLLER, self._answer_gateway)
        self._context.rpc_server.register(LIST_EARLIER_GATEWAYS, self._list_earlier_gateways)
        self._context.rpc_server.register(REPORT_DEMAND, self._updater.record_demands)
        self._context.rpc_server.register(OFFER_MANIFEST, self._accept_manifest)
        self._context.rpc_server.register(REPORT_UNLOADABLE_FILES, self._discard_files)
        clock_sampling = asyncio.create_task(self._clock.run_samples())
        try:
            while True:
                with _log_retryable_errors():
                    await self._load_view()
                    break
                await asyncio.sleep(_RETRY_DELAY_S)
            await self._clock.wait_for_samples()
            await gather_or_cancel(
                [
                    self._advance_ticks(),
                    self._publish_views(),
                    self._announcer.run_announcements(),
                    self._auditor.run_audits(self._list_files),
                    self._reclaimer.run(
                        lambda: (self._published_tick, self._published[0] if self._published else ViewManifest())
                    ),
                ]
            )
        finally:
            self._context.rpc_server.register(POLL_CONTROLLER, _refuse_gateway)
            self._context.rpc_server.unregister(OFFER_MANIFEST)
            self._context.rpc_server.unregister(REPORT_UNLOADABLE_FILES)
            self._context.rpc_server.unregister(REPORT_DEMAND)
            self._context.rpc_server.unregister(LIST_EARLIER_GATEWAYS)
            self._shard_client.close()
            await cancel_tasks([clock_sampling])
            await self._updater.close()
            await self._collector.close()

    async def _advance_ticks(self) -> None:
        topology = self._context.topology
        while True:
            while (delay_s := self._cadence.compute_delay_s(len(topology.shards), time.monotonic())) > 0:
                await self._demand_changed.wait(delay_s)
            if topology.shards:
                with _log_retryable_errors():
                    await self._advance_manifest()
                    self._manifest_changed.notify()
                    continue
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _publish_views(self) -> None:
        """Run beside `_advance_ticks`, so that a slow gateway does not delay the next tick."""
        while True:
            while self._tick == self._published_tick:
                await self._manifest_changed.wait()
            with _log_retryable_errors():
                await self._publish_view(self._tick, self._manifest)
                continue
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _load_view(self) -> None:
        await self._records.load_records()
        await self._read_view_record()
        if (record := self._view_record) is None:
            if (entry := await self._context.coordinator.read_entry(RECOVERY_VIEW_KEY)) is None:
                return
            record = decode_view(entry.value, ViewRecord)
        if self._loading_digest != record.manifest.digest:
            self._loading_digest, self._offered_manifest = record.manifest.digest, None
        if self._offered_manifest is not None:
            logger.warning("no node serves the manifest; restored it from a gateway")
            self._tick, self._manifest = record.tick, self._offered_manifest
            self._published_tick = 0 if self._revisions[VIEW_KEY] else record.tick  # A recovery view is outdated.
            return
        try:
            content = await FileDownload(self._context, record.manifest).fetch_content()
        except DraftmarkError:
            if await self._auditor.has_copy(record.manifest):
                raise
            recovered = await self._recover_manifest()
            # A copy may have appeared while recovery waited for shards.
            if await self._auditor.has_copy(record.manifest) or self._offered_manifest is not None:
                raise
            logger.error("every copy of the manifest is lost; rebuilding all models from rows")
            self._tick, self._manifest = recovered
            self._published_tick = self._tick  # Only the next tick drops the rows that have expired meanwhile.
            return
        self._tick, self._manifest = record.tick, decode_manifest(content)
        self._staged = self._published = (self._manifest, record.manifest)
        self._published_tick = record.tick

    async def _read_view_record(self) -> None:
        entry = await self._context.coordinator.read_entry(VIEW_KEY)
        self._view_record = decode_view(entry.value, ViewRecord) if entry else None
        self._revisions[VIEW_KEY] = entry.revision if entry else 0

    async def _write_view_record(self, record: ViewRecord) -> None:
        """Add the witnesses. New ones may lack changes of the catalog, so the record then states the last of those."""
        previous, witness_ids, expected = self._view_record, self._context.copies.list_holders(), {}
        if previous and (record.needs_announcement or previous.witness_ids == witness_ids):
            witness_ids, revision = previous.witness_ids, previous.catalog_revision
        else:
            entry = await self._context.coordinator.read_entry(CATALOG_VERSION_KEY)
            revision = expected[CATALOG_VERSION_KEY] = entry.revision if entry else 0
        record = msgspec.structs.replace(record, witness_ids=witness_ids, catalog_revision=revision)
        await self._write_key(VIEW_KEY, value := encode_view(record), {}, expected)
        self._view_record = record
        self._announcer.record_publication(record, VersionedValue(value, self._revisions[VIEW_KEY]))

    async def _accept_manifest(self, content: bytes) -> Empty:
        if not self._tick and compute_digest(content) == self._loading_digest:
            self._offered_manifest = decode_manifest(memoryview(content))
        return Empty()

    async def _discard_files(self, digests: list[str]) -> Empty:
        if self._auditor.discard_files(self._manifest, set(digests)):
            self._expedite_tick()
        return Empty()

    async def _recover_manifest(self) -> tuple[int, ViewManifest]:
        """List each table's retained rows as models without a file, which the trainer then rebuilds."""
        tick, shard_ids = await self._issue_tick()
        generations = self._get_generations()
        if len(await self._collector.close_tick(Cut(tick), tick, shard_ids)) < len(shard_ids):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "rebuilding the manifest needs every shard")
        await self._context.topology.refresh()
        schemas = self._get_schemas()
        tables = {key: self._records.restore_table(each, tick, self._clock.record) for key, each in schemas.items()}
        tables = await recount_rows(self._context, schemas, tables, shard_ids)
        return tick, ViewManifest(tables, shard_ids, {}, generations)

    async def _load_tick(self) -> None:
        if TICK_KEY not in self._revisions:
            entry = await self._context.coordinator.read_entry(TICK_KEY)
            if clock_entry := await self._context.coordinator.read_entry(CLOCK_KEY):
                self._clock.record = decode_record(clock_entry.value, ClockRecord)
            self._issued_tick = decode_record(entry.value, int) if entry else 0
            self._revisions[TICK_KEY] = entry.revision if entry else 0

    async def _issue_tick(self) -> tuple[int, tuple[int, ...]]:
        """Return a new tick and every shard that can hold rows stamped with it."""
        await self._load_tick()
        await self._clock.resample_after_step()
        now_s = time.monotonic()
        tick, record = self._clock.plan_tick(self._issued_tick, int(1e6 * (now_s - self._issued_at_s)))
        known_tick = self._tick or self._clock.record.unraised_tick or self._issued_tick
        covered_tick = min(filter(None, self._manifest.lagging_shards.values()), default=known_tick)
        record = record.add_gap(TickGap(covered_tick, tick))
        record = record.add_lag_tick(self._tick) if self._manifest.lagging_shards else record
        self._cadence.record_issue(tick, now_s)
        clock_writes = {} if record == self._clock.record else {CLOCK_KEY: encode_record(record)}
        await self._write_key(TICK_KEY, encode_record(tick), clock_writes)
        self._issued_tick, self._issued_at_s, self._clock.record = tick, now_s, record
        # A shard is created atomically with a read of the issued tick, so none with an earlier tick can appear now.
        await self._context.topology.refresh()
        shards = self._context.topology.shards.values()
        return tick, tuple(sorted(shard.shard_id for shard in shards if shard.created_tick < tick))

    def _get_schemas(self) -> dict[str, TableSchema]:
        return list_stored_schemas(self._context.topology.tables.values())

    def _get_generations(self) -> dict[int, int]:
        return {key: epoch.generation for key, epoch in self._context.topology.epochs.items() if epoch.generation}

    async def _advance_manifest(self) -> None:
        tick, shard_ids = await self._issue_tick()
        if time.monotonic() - self._issued_at_s > _MAX_ISSUE_DURATION_S:
            # Rows that arrived meanwhile are stamped before `tick`. With a new one, the watermark is after them.
            tick, shard_ids = await self._issue_tick()
        previous, generations = self._manifest, self._get_generations()
        start = previous.get_cut(self._tick)
        cut, jobs, uncounted_starts = await self._collector.collect_deltas(previous, start, tick, shard_ids)
        await self._record_delay(tick)
        self._cadence.record_rows(sum(job.request.row_count for job in jobs[0].values()), time.monotonic())
        if cut.lagging_ticks.keys() != previous.lagging_shards.keys():
            logger.warning("shards lagging at tick %d: %s", tick, sorted(cut.lagging_ticks))
        schemas = self._get_schemas()
        for table_id in previous.tables.keys() - schemas.keys():
            self._updater.forget_table(table_id)
        moved_files = self._auditor.take_changes()
        if self._staged and self._staged[1].digest in moved_files:
            self._staged = None
        tables = {}
        for table_id, schema in schemas.items():
            has_removed_rows = schema.deletion_count or schema.dropped_tick
            if table_id not in previous.tables and table_id not in jobs[0] and not has_removed_rows:
                continue
            table = previous.tables.get(table_id, TableView())
            table = table.replace_files(moved_files) if moved_files else table
            tables[table_id] = self._updater.update_table(schema, table, jobs, cut)
            if tables[table_id].retained_tick < schema.dropped_tick <= tick and not cut.lagging_ticks:
                updated = await self._apply_dropped_tick(schema, tables[table_id], shard_ids)
                tables[table_id] = updated.record_expiry(table, tick)
        for table_id in schemas.keys() & (tables.keys() | uncounted_starts.keys()):
            tables[table_id] = tables.get(table_id, TableView()).set_uncounted_start(uncounted_starts.get(table_id))
        lagging_shards = {key: value or None for key, value in cut.lagging_ticks.items()}
        manifest = ViewManifest(tables, shard_ids, lagging_shards, previous.shard_generations)
        if manifest.shard_generations != generations:
            manifest = await self._apply_recoveries(schemas, manifest, generations, tick)
        self._tick, self._manifest = tick, manifest
        if manifest.shard_generations == generations or generations in self._recounted_generations.values():
            self._updater.schedule_jobs(schemas, manifest, cut)

    async def _record_delay(self, tick: int) -> None:
        """Call this once the shards have closed `tick`, and before a view has it, or its rows could expire early."""
        delay_us = max(int(1e6 * (self._collector.closed_at_s - self._issued_at_s)), 0)
        while True:
            with _log_retryable_errors():
                await self._load_tick()
                if (record := self._clock.record.add_delay(tick, delay_us)) != self._clock.record:
                    await self._write_key(
                        TICK_KEY, encode_record(self._issued_tick), {CLOCK_KEY: encode_record(record)}
                    )
                    self._clock.record = record
                return
            await asyncio.sleep(_RETRY_DELAY_S)

    async def _apply_dropped_tick(self, schema: TableSchema, table: TableView, shard_ids: tuple[int, ...]) -> TableView:
        """Return `table` without the rows through `schema.dropped_tick`, or unchanged if the recount fails.

        A failure cancels no job: shards that have purged a deletion refuse the recount until the view applies it.
        """
        table_id = schema.table_id
        tables = {table_id: table.drop_rows(schema.dropped_tick)}
        try:
            tables = await recount_rows(self._context, {table_id: schema}, tables, shard_ids)
        except DraftmarkError as error:
            logger.warning("applying dropped_tick to table %s will be retried: %s", schema.name, error)
            return table
        logger.warning("the shards have dropped the rows of table %s through tick %d", schema.name, schema.dropped_tick)
        self._updater.cancel_jobs(table_id)
        return tables[table_id]

    async def _apply_recoveries(
        self, schemas: dict[str, TableSchema], manifest: ViewManifest, generations: dict[int, int], tick: int
    ) -> ViewManifest:
        """Invalidate the models of the shards that an operator has recovered, which may have lost or gained rows.

        This repeats at every tick until all shards have counted a table's rows again.
        """
        shards = self._context.topology.shards
        recovered = [shards[key] for key, value in generations.items() if manifest.shard_generations.get(key) != value]

        def is_invalid(model: ModelRecord) -> bool:
            return any(model.rows.end.get_tick(shard.shard_id) > shard.created_tick for shard in recovered)

        pending = {
            key: schema for key, schema in schemas.items() if self._recounted_generations.get(key) != generations
        }
        # Until its lookups end, a keyed table has no estimates and no row count. Invalidation would cancel a TRUNCATE.
        late_ids = {get_keyed_table_id(key) for key in pending if manifest.tables.get(key, TableView()).uncounted_start}
        tables = {
            key: self._updater.invalidate_models(schema, manifest.tables.get(key, TableView()), is_invalid)
            for key, schema in pending.items()
            if get_keyed_table_id(key) not in late_ids
        }
        if not manifest.lagging_shards:
            with _log_retryable_errors():
                shard_ids = [shard.shard_id for shard in recovered]
                recounted, failed = await self._recount_tables(schemas, tables, shard_ids, manifest.shard_ids, tick)
                self._recounted_generations |= dict.fromkeys(recounted, generations)
                tables = recounted | failed
                if not (failed or late_ids):
                    self._recounted_generations.clear()
                    manifest = msgspec.structs.replace(manifest, shard_generations=generations)
                    logger.warning("rebuilding the models of recovered shards %s", shard_ids)
        return msgspec.structs.replace(manifest, tables=manifest.tables | tables)

    async def _recount_tables(
        self,
        schemas: dict[str, TableSchema],
        tables: dict[str, TableView],
        recovered_ids: list[int],
        shard_ids: tuple[int, ...],
        tick: int,
    ) -> tuple[dict[str, TableView], dict[str, TableView]]:
        """Return the recounted tables, and with their error those that fail even alone."""
        try:
            for key in tables:
                await deliver_tombstones(self._context.coordinator, self._shard_client, schemas[key], 0, recovered_ids)
            return await recount_rows(self._context, schemas, tables, shard_ids, tick), {}
        except DraftmarkError as error:
            if error.retryable:
                raise
            logger.warning(message := f"counting the rows after recover-shard failed: {error}")
        if len(tables) == 1:
            return {}, {key: msgspec.structs.replace(table, training_error=message) for key, table in tables.items()}
        recounted: dict[str, TableView] = {}
        failed: dict[str, TableView] = {}
        for key, table in tables.items():
            results = await self._recount_tables(schemas, {key: table}, recovered_ids, shard_ids, tick)
            recounted |= results[0]
            failed |= results[1]
        return recounted, failed

    async def _publish_view(self, tick: int, manifest: ViewManifest) -> None:
        staged, timer = self._staged, StageTimer(logger, "publication")
        if staged is None or staged[0] != manifest:
            await self._records.store_records(manifest)
            file = await self._distributor.store_file(encode_view(manifest), _MANIFEST_COPY_COUNT, True)
            self._staged = staged = (manifest, file)
            self._staging_changed.notify()
            timer.end_stage("store")
            await self._wait_for_prefetch(file.digest)
            timer.end_stage("prefetch")
        if VIEW_KEY not in self._revisions:
            await self._read_view_record()
        if self._view_record is None:
            await self._require_awaited_shards(manifest)
        await self._announcer.copy_catalog(self._view_record)
        record = ViewRecord(tick, staged[1], needs_announcement=self._announcer.needs_announcement(self._view_record))
        await self._copy_view(encode_view(record), tick, manifest)
        self._copied = staged
        await self._write_view_record(record)
        self._published, self._published_tick = staged, tick
        timer.log_stages("commit")

    async def _wait_for_prefetch(self, digest: str) -> None:
        """Until the publication, gateways answer from the previous view. After it, their queries wait for the load."""
        start_s, published_digest = time.monotonic(), self._published[1].digest if self._published else ""
        while not self._is_prefetched(digest):
            is_advancing = self._gateways.is_advancing(published_digest, digest, time.monotonic())
            if time.monotonic() - start_s >= (MAX_PREFETCH_TIMEOUT_S if is_advancing else PREFETCH_TIMEOUT_S):
                return
            await self._demand_changed.wait(0.1)

    async def _require_awaited_shards(self, manifest: ViewManifest) -> None:
        entry = await self._context.coordinator.read_entry(AWAITED_SHARDS_KEY)
        if entry and (shard_ids := manifest.lagging_shards.keys() & decode_record(entry.value, list[int])):
            message = f"the nodes that the rebuild lacked may have served shards {sorted(shard_ids)} at a later tick"
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; start them, or run recover-shard")

    async def _copy_view(self, view: bytes, tick: int, manifest: ViewManifest) -> None:
        """With too few copies, only shards with a write quorum in their domains may advance; see cluster/rebuild.py."""
        copies, topology = self._context.copies, self._context.topology
        revision = await self._records.store_recovery_view(view)
        revision = max([revision, *(topology.get_revision(get_table_key(name)) for name in topology.tables)])
        witness_ids = self._view_record.witness_ids if self._view_record else ()
        omitted_ids = await copies.copy_view(view, revision, lambda: self._suspects.unreachable_ids, witness_ids)
        if not omitted_ids or self._published is None:
            return
        previous = self._published[0]
        start, end = previous.get_cut(self._published_tick), manifest.get_cut(tick)
        has_deletion = any(
            table.deletions.count > previous.tables.get(key, TableView()).deletions.count
            for key, table in manifest.tables.items()
        )
        advanced = [
            each for key, each in topology.epochs.items() if has_deletion or end.get_tick(key) > start.get_tick(key)
        ]
        if not all(has_write_quorum(each.members, set(each.members) - omitted_ids) for each in advanced):
            try:
                await copies.copy_view(view, revision)
            except DraftmarkError as error:  # The next term continues from the published view.
                raise Resignation(f"tick {tick} cannot be published: {error}") from None

    async def _write_key(
        self, key: str, value: bytes, other_writes: Mapping[str, bytes], other_expected: Mapping[str, int] | None = None
    ) -> None:
        """Compare and swap, so that a write whose outcome was unknown cannot overwrite a later one."""
        expected = {key: self._revisions.pop(key), **(other_expected or {})}
        if (revision := await self._term.commit_transaction(expected, {key: value, **other_writes})) is None:
            raise DraftmarkError(
                ErrorCode.UNAVAILABLE, f"one of {list(expected)} changed, or this node lost the election"
            )
        self._revisions[key] = revision

    def _list_files(self) -> list[FileReference]:
        files = list(self._manifest.iterate_files())
        for manifest, manifest_file in filter(None, (self._published, self._copied, self._staged)):
            files += [*manifest.iterate_files(), manifest_file]
        return list({file.digest: file for file in reversed(files)}.values())

    def _is_prefetched(self, digest: str) -> bool:
        return self._gateways.is_prefetched(digest, time.monotonic())

    def _expedite_tick(self) -> None:
        self._cadence.expedite_tick()
        self._demand_changed.notify()

    async def _list_earlier_gateways(self, format_version: int) -> list[str]:
        start_s = time.monotonic()
        await asyncio.sleep(3 * POLL_INTERVAL_S)
        return self._gateways.list_earlier_gateways(format_version, start_s)

    async def _answer_gateway(self, report: GatewayReport) -> ControllerReport:
        self._gateways.record_report(
            report.gateway_id, report.ready_digests, time.monotonic(), report.is_busy, report.format_version
        )
        self._cadence.record_demand(report.awaited_tick, report.written_tick)
        self._demand_changed.notify()
        errors = {
            table_id: error
            for table_id, tick in report.optimize_ticks.items()
            if (error := self._updater.request_optimize(table_id, tick))
        }
        if self._staged is None or self._staged[1].digest == report.staged_digest:
            await self._staging_changed.wait(POLL_INTERVAL_S)
        has_busy_gateway = self._gateways.has_busy_gateway(time.monotonic())
        return ControllerReport(self._staged[1] if self._staged else None, errors, has_busy_gateway)


async def _refuse_gateway(_: GatewayReport) -> ControllerReport:
    raise DraftmarkError(ErrorCode.UNAVAILABLE, "this node is no longer the controller")


@contextlib.contextmanager
def _log_retryable_errors() -> Iterator[None]:
    try:
        yield
    except DraftmarkError as error:
        if not error.retryable:
            raise
        logger.warning("publishing will be retried: %s", error)
