"""Follows the published view, and gives each query one that is monotonic and truthfully labelled."""

import asyncio
import contextlib
import itertools
import logging
import math
import time
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass

from draftmark.catalog.replaced_rows import get_replaced_table_id
from draftmark.catalog.schema import TableSchema
from draftmark.catalog.ticks import format_watermark
from draftmark.concurrency.tasks import Signal, cancel_tasks, restart_on_failure, wait_for_first_success
from draftmark.controller.model_messages import ControllerReport, GatewayReport
from draftmark.controller.recovery import OFFER_MANIFEST
from draftmark.controller.unloadable_models import REPORT_UNLOADABLE_FILES
from draftmark.controller.view import VIEW_KEY, ModelKind, ViewRecord, decode_view, encode_view
from draftmark.coordinator.base import Coordinator, VersionedValue
from draftmark.coordinator.context import ProcessContext
from draftmark.coordinator.records import TICK_KEY, decode_record
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.controller_link import ControllerLink
from draftmark.gateway.floor_reader import FloorReader
from draftmark.gateway.model_cache import ModelCache
from draftmark.gateway.served_view import LoadedManifest, ServedView
from draftmark.gateway.shared_read import SharedRead
from draftmark.gateway.silence_monitor import SAMPLE_NODE_COUNT, SilenceMonitor
from draftmark.gateway.watermark import ClockReading, FreshnessTracker
from draftmark.gateway.witness_reader import WitnessReader
from draftmark.gateway.workload import WorkloadReporter
from draftmark.storage.model_files import FileReference

logger = logging.getLogger(__name__)

START_TIMEOUT_S = 10.0
MIN_COORDINATOR_TIMEOUT_S = 1.0  # For the reads that every answer needs, whatever its timeout_ms.
_TABLE_LOAD_TIMEOUT_S = 0.1  # A published view is then served, and only the queries of its unloaded tables wait.
_ANNOUNCED_LOAD_TIMEOUT_S = 0.5  # For a view that the witnesses have revealed, beyond the query's timeout.
_MAX_VIEW_INTERVAL_S = 2.5  # While acknowledged rows are unpublished. Ticks are then at most 2 s apart.
_TICK_READ_INTERVAL_S = 1.0
_CLEANUP_INTERVAL_S = 5.0
_COMPACTION_INTERVAL_S = 0.2
_RETRY_DELAY_S = 0.2
_MONOTONIC_CLOCK = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)  # CLOCK_BOOTTIME includes suspension.


def read_clocks(coordinator: Coordinator) -> ClockReading:
    """If a suspension stops both clocks of this host, the coordinator's clocks show it at the next read."""
    return ClockReading(time.clock_gettime(_MONOTONIC_CLOCK) + coordinator.get_clock_gain_s(), time.time())


@dataclass(eq=False)
class _Demand:
    tick: int
    optimized_table_id: str | None = None
    error: str | None = None


class ViewCache:
    def __init__(
        self,
        context: ProcessContext,
        shared_read: SharedRead | None = None,
        is_busy: Callable[[], bool] = lambda: False,
    ) -> None:
        self.has_busy_gateway = False  # `is_busy` is true on some gateway of the cluster.
        self._is_busy = is_busy
        self._context = context
        self._models = ModelCache(context, self._handle_table_load)
        self._floor = FloorReader(context.coordinator, self._observe_entry, shared_read or SharedRead())
        self.witnesses = WitnessReader(context, self._observe_announcement)
        self._freshness = FreshnessTracker()
        self.issued_tick = 0  # As of the last read.
        self._link = ControllerLink(context, self._create_report, self._handle_response)
        self.workload = WorkloadReporter(context, lambda: self.latest_rows)
        self._published: tuple[ViewRecord, VersionedValue] | None = None  # The newest record seen, and its entry.
        self._announced: tuple[ViewRecord, VersionedValue] | None = None  # The newest that a witness has shown.
        self._confirmation: asyncio.Task[None] | None = None
        self._staged: FileReference | None = None
        self._attempted_digest = ""  # Prefetching a staged manifest is attempted once.
        self._prefetched: deque[LoadedManifest] = deque(maxlen=3)  # Oldest first; all are newer than `_loaded`.
        self._loaded: LoadedManifest | None = None  # With `_tick`, the newest view that a majority shows.
        self._tick = 0
        self._views: tuple[ServedView, ...] = ()  # Of those two, if `_tick` is stale and if it is fresh.
        self._written_tick = 0
        self._awaited_since_s = 0.0  # Since when rows through `_written_tick` have waited for the view after `_tick`.
        self._demands: set[_Demand] = set()
        self._has_work = asyncio.Event()
        self._view_changed = Signal()
        self._tasks: list[asyncio.Task[None]] = []

    async def start(self) -> None:
        """Return once a complete view is loaded; a partial or stale one suffices after START_TIMEOUT_S."""
        self._context.topology.add_listener(self._has_work.set)
        self._start_loops(self._watch_view, self._load_views, self._read_issued_ticks)
        while self._loaded is None:
            await self._view_changed.wait()
        silence_monitor = SilenceMonitor(self._context, self._get_outdated_tick)
        self._start_loops(self._link.run, self._delete_unused_files, self._compact_models, silence_monitor.run)
        self._start_loops(self.workload.run_reports)
        with contextlib.suppress(DraftmarkError):
            tick = await self.read_acknowledged_tick()
            with self._register_demand(_Demand(tick)):
                await self._wait_until(lambda: self._tick >= tick and self._is_complete(), START_TIMEOUT_S)

    async def close(self) -> None:
        await cancel_tasks(self._tasks)
        await self._floor.close()
        await self.witnesses.close()
        await self._models.close()

    async def acquire_view(self, min_tick: int, timeout_s: float, table_id: str = "") -> ServedView:
        """Return a view at or after `min_tick` and every watermark that any gateway has served before this call.

        Within the timeout, also wait for the models of `table_id` if they are loading or a delta is late.
        """
        started_at_s = time.monotonic()
        floor_timeout_s = max(timeout_s, MIN_COORDINATOR_TIMEOUT_S)
        try:
            if not (self.witnesses.is_preferred and self.witnesses.has_lease() and await self._ask_witnesses()):
                floor_tick = await self._floor.read_floor(floor_timeout_s, is_estimate=bool(table_id))
                while self._loaded is None or not self._floor.tracker.is_servable(self._tick, floor_tick):
                    if self.witnesses.is_preferred and await self._ask_witnesses():
                        break  # The outage began before a majority had shown the floor's view.
                    async with asyncio.timeout(started_at_s + floor_timeout_s - time.monotonic()):
                        await self._view_changed.wait(MIN_COORDINATOR_TIMEOUT_S)
        except (DraftmarkError, TimeoutError) as error:
            if not await self._ask_witnesses():
                message = f"this gateway could not load the published watermark within {floor_timeout_s:.3g} s"
                raise (
                    error if isinstance(error, DraftmarkError) else DraftmarkError(ErrorCode.UNAVAILABLE, message)
                ) from None
        if self._tick < min_tick:
            with self._register_demand(_Demand(min_tick)):
                if not await self._wait_until(
                    lambda: self._tick >= min_tick, started_at_s + timeout_s - time.monotonic()
                ):
                    raise DraftmarkError(
                        ErrorCode.TIMEOUT,
                        f"the watermark is {format_watermark(self._tick)} after {timeout_s:.3g} s, "
                        f"before the required {format_watermark(min_tick)}",
                    )
        if table_id and not self._models.is_table_needed(table_id):
            self._models.queried_table_ids |= {table_id, get_replaced_table_id(table_id)}
            for loaded in self._list_manifests():
                self._models.start_table_loads(loaded)
        view = self.latest_view
        while view.lacks_models(table_id) and (view.is_loading(table_id) or view.is_behind(table_id)):
            if (remaining_s := started_at_s + floor_timeout_s - time.monotonic()) <= 0:
                break
            await self._view_changed.wait(remaining_s)
            if view.lacks_models(table_id) and not view.is_loading(table_id):
                view = self.latest_view
        return view.label_table(table_id)

    async def _ask_witnesses(self) -> bool:
        """Return whether they show that no gateway had served a view after `_tick` before this call."""
        deadline_s = math.inf
        while True:
            tick = self._tick
            if await self.witnesses.confirm_view():
                return True
            deadline_s = min(deadline_s, time.monotonic() + _ANNOUNCED_LOAD_TIMEOUT_S)
            await self._wait_until(lambda: self._tick >= self._get_announced_tick(), deadline_s - time.monotonic())
            if self._tick == tick or time.monotonic() >= deadline_s:
                return False

    def _get_announced_tick(self) -> int:
        return self._announced[0].tick if self._announced else 0

    async def _confirm_view(self, record: ViewRecord, entry: VersionedValue) -> bool:
        """Return True once no read of a majority or of the witnesses can show only views before `record`.

        Return False if a witness reveals an announced view meanwhile, which is loaded first.
        """

        async def confirm_and_announce() -> None:
            if self._floor.tracker.confirmed_tick < record.tick:
                await wait_for_first_success(
                    [self._floor.confirm_view(entry.revision), self.witnesses.confirm_through_nodes(entry.revision)]
                )
            if record.needs_announcement:
                await self.witnesses.announce_view(record, entry)

        if self._tick < self._get_announced_tick() < record.tick:
            return False
        if self._get_announced_tick() < record.tick:
            self._confirmation = asyncio.create_task(confirm_and_announce())
            try:
                await asyncio.wait([self._confirmation])
            finally:
                await cancel_tasks([self._confirmation])
            if self._confirmation.cancelled():
                return False
            self._confirmation.result()
        self._floor.tracker.record_majority([record.tick])
        return True

    async def acquire_current_view(self, timeout_s: float) -> ServedView:
        """Return a view that reflects every row acknowledged and every catalog change committed before this call."""
        return await self.acquire_view(await self.read_acknowledged_tick(), timeout_s)

    @property
    def latest_view(self) -> ServedView:
        """The newest loaded view. Another gateway may have served a later one, so answers use `acquire_view`."""
        if self._loaded is None:
            raise DraftmarkError(ErrorCode.UNAVAILABLE, "this gateway has not loaded a view yet")
        return self._views[self._freshness.is_fresh(self._tick, read_clocks(self._context.coordinator))]

    @property
    def latest_rows(self) -> ServedView:
        """`latest_view` for a caller that ignores its status."""
        return self._views[0] if self._views else self.latest_view

    def is_fresh(self, tick: int) -> bool:
        """Return whether `tick` is known to cover every row acknowledged more than 30 s ago."""
        return self._freshness.is_fresh(tick, read_clocks(self._context.coordinator))

    def get_lag_s(self) -> float:
        """Return an upper bound on the age of the acknowledged rows that the watermark omits; infinity if unknown."""
        return self._freshness.compute_lag_s(self._tick, read_clocks(self._context.coordinator))

    async def read_acknowledged_tick(self) -> int:
        """Return a tick that covers every row acknowledged before this call."""
        sent_at = read_clocks(self._context.coordinator)
        entry = await self._context.coordinator.read_entry(TICK_KEY)
        issued_tick = decode_record(entry.value, int) if entry else 0
        self._freshness.record_read(issued_tick, sent_at)
        self.issued_tick = max(self.issued_tick, issued_tick)
        return issued_tick + 1

    def notify_write(self, tick: int) -> None:
        """Tell the controller that rows with `tick` were acknowledged, so that it may publish them early."""
        if tick > self._written_tick:
            if self._written_tick <= self._tick:
                self._awaited_since_s = time.monotonic()
            self._written_tick = tick
            self._link.send_report()

    async def optimize_table(self, schema: TableSchema, timeout_s: float) -> None:
        """Return once every gateway would answer from settled models of all rows acknowledged before this call."""
        demand = _Demand(await self.read_acknowledged_tick(), schema.table_id)
        with self._register_demand(demand):
            is_finished = await self._wait_until(
                lambda: demand.error is not None or self.latest_view.is_optimized(schema, demand.tick), timeout_s
            )
        if demand.error is not None:
            raise DraftmarkError(ErrorCode.INTERNAL, f'training table "{schema.name}" failed: {demand.error}')
        if not is_finished:
            message = f'OPTIMIZE TABLE "{schema.name}" did not finish within {timeout_s:.3g} s; training continues'
            raise DraftmarkError(ErrorCode.TIMEOUT, message)

    async def wait_for_deletions(self, schema: TableSchema, timeout_s: float) -> None:
        """Return once every gateway would omit the rows of the first `schema.deletion_count` deletions."""

        def is_finished() -> bool:
            is_dropped = all(table.table_id != schema.table_id for table in self._context.topology.tables.values())
            return is_dropped or self.latest_view.get_deletions(schema).count >= schema.deletion_count

        await self._context.topology.refresh()
        with self._register_demand(_Demand(self._tick + 1)):
            if not await self._wait_until(is_finished, timeout_s):
                message = f'the deletion from "{schema.name}" did not finish within timeout_ms; it continues'
                raise DraftmarkError(ErrorCode.TIMEOUT, message)

    def list_unavailable_tables(self) -> list[str]:
        """Return the names of the tables whose estimates are refused until a model is rebuilt, or a load is retried."""
        tables = self._context.topology.tables.values() if self._loaded else ()
        return [schema.name for schema in tables if self.latest_rows.has_missing_models(schema.table_id)]

    def get_status(self) -> dict[str, float]:
        tables = self._loaded.manifest.tables.values() if self._loaded else ()
        models = [model for table in tables for model in table.models]
        delta_count = sum(model.kind is ModelKind.DELTA for model in models)
        return {
            "model_bytes_fetched": self._models.files.fetched_bytes,
            "model_wire_bytes_fetched": self._models.files.fetched_wire_bytes,
            "window_count": len(models) - delta_count,
            "delta_count": delta_count,
            "rebuilding_model_count": sum(model.needs_rebuild for model in models),
            "floor_read_count": self._floor.read_count,
        }

    def _start_loops(self, *loops: Callable[[], Awaitable[None]]) -> None:
        self._tasks += [asyncio.create_task(restart_on_failure(run_loop)) for run_loop in loops]

    def _is_complete(self) -> bool:
        view = self.latest_view
        table_ids = filter(self._models.is_table_needed, self._loaded.manifest.tables if self._loaded else ())
        return view.status == "complete" and not any(map(view.lacks_models, table_ids))

    async def _wait_until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        deadline_s = time.monotonic() + timeout_s
        while not condition():
            if time.monotonic() >= deadline_s:
                return False
            await self._view_changed.wait(deadline_s - time.monotonic() if timeout_s < math.inf else None)
        return True

    @contextlib.contextmanager
    def _register_demand(self, demand: _Demand) -> Iterator[None]:
        if demand.optimized_table_id or all(other.tick < demand.tick for other in self._demands):
            self._link.send_report()
        self._demands.add(demand)
        try:
            yield
        finally:
            self._demands.remove(demand)

    def _get_outdated_tick(self) -> int | None:
        """Late rows count only in a small cluster, since all gateways that ingest would ping the same sample."""
        has_late_rows = (
            self._written_tick > self._tick
            and time.monotonic() - self._awaited_since_s > _MAX_VIEW_INTERVAL_S
            and len(self._context.topology.nodes) <= SAMPLE_NODE_COUNT
        )
        return self._tick if has_late_rows or any(demand.tick > self._tick for demand in self._demands) else None

    def _create_report(self) -> GatewayReport:
        manifests = self._list_manifests()
        upcoming_digests = (
            each for loaded in manifests for each in self._models.list_prefetched_digests(loaded.manifest)
        )
        loaded_digests = (loaded.digest for loaded in manifests if not loaded.loading_table_ids)
        demands = sorted(self._demands, key=lambda demand: demand.tick)
        return GatewayReport(
            gateway_id=self._context.gateway_config.gateway_id,
            staged_digest=self._staged.digest if self._staged else "",
            ready_digests=frozenset((*loaded_digests, *upcoming_digests)),
            awaited_tick=max(demands[-1].tick if demands else 0, 0 if self.is_fresh(self._tick) else self._tick + 1),
            written_tick=self._written_tick,
            optimize_ticks={demand.optimized_table_id: demand.tick for demand in demands if demand.optimized_table_id},
            is_busy=self._is_busy(),
        )

    def _handle_response(self, response: ControllerReport) -> None:
        self.has_busy_gateway = response.has_busy_gateway
        controller = self._context.topology.controller
        if controller is not None and (digests := list(self._models.list_unloadable_digests())):
            self._context.rpc_client.send(controller.address, REPORT_UNLOADABLE_FILES, digests)
        if response.staged_manifest is not None:
            self._staged = response.staged_manifest
            self._has_work.set()
        elif self._loaded is not None and controller is not None:
            self._context.rpc_client.send(controller.address, OFFER_MANIFEST, encode_view(self._loaded.manifest))
        for table_id, (failed_tick, error) in response.optimize_errors.items():
            for demand in self._demands:
                if demand.optimized_table_id == table_id and demand.tick <= failed_tick:
                    demand.error = error
                    self._view_changed.notify()

    def _handle_table_load(self, loaded: LoadedManifest) -> None:
        self._view_changed.notify()
        if not loaded.loading_table_ids:
            self._link.send_report()

    def _observe_entry(self, entry: VersionedValue) -> None:
        if self._published is None or entry.revision > self._published[1].revision:
            self._published = (decode_view(entry.value, ViewRecord), entry)
            self._has_work.set()

    def _observe_announcement(self, entry: VersionedValue) -> None:
        if (record := decode_view(entry.value, ViewRecord)).tick > max(self._tick, self._get_announced_tick()):
            self._announced = (record, entry)
            self._observe_entry(entry)
            self._has_work.set()
            if self._confirmation is not None:  # Without the coordinator, it would last until its timeout.
                self._confirmation.cancel()

    def _list_manifests(self) -> list[LoadedManifest]:
        return [self._loaded, *self._prefetched] if self._loaded else list(self._prefetched)

    async def _watch_view(self) -> None:
        async for snapshot in self._context.coordinator.watch_prefix(VIEW_KEY):
            if (entry := snapshot.get(VIEW_KEY)) is not None:
                self._observe_entry(entry)

    async def _load_views(self) -> None:
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            try:
                await self._load_next_view()
            except Exception as error:
                is_unexpected = not isinstance(error, DraftmarkError)
                logger.warning("loading the view will be retried: %s", error, exc_info=is_unexpected)
                await asyncio.sleep(_RETRY_DELAY_S)
                self._has_work.set()

    async def _load_next_view(self) -> None:
        published = self._announced if self._get_announced_tick() > self._tick else self._published
        if published is not None and published[0].tick > self._tick:
            record, entry = published
            loaded = await self._load_manifest(record.manifest)
            timeout_s = _TABLE_LOAD_TIMEOUT_S if self._loaded else math.inf
            await self._wait_until(lambda: not loaded.loading_table_ids, timeout_s)
            if not await self._confirm_view(record, entry):
                return
            for replaced in itertools.takewhile(lambda other: other is not loaded, self._list_manifests()):
                replaced.is_released = True
            self._tick, self._loaded, self.witnesses.view = record.tick, loaded, record
            self._awaited_since_s = time.monotonic()
            if loaded.manifest.lagging_shards:
                self._views = (ServedView(record.tick, "partial", loaded),) * 2
            else:
                self._views = ServedView(record.tick, "stale", loaded), ServedView(record.tick, "complete", loaded)
            while any(prefetched is loaded for prefetched in self._prefetched):
                self._prefetched.popleft()
            self._models.release_models(self._list_manifests())
            self._view_changed.notify()
            self._has_work.set()
            if self._demands:
                self._link.send_report()
        elif self._staged is not None and self._staged.digest != self._attempted_digest:
            self._attempted_digest = self._staged.digest
            await self._load_manifest(self._staged)
        elif self._loaded is not None:
            self._models.start_table_loads(self._loaded)  # A column may have been added.

    async def _load_manifest(self, reference: FileReference) -> LoadedManifest:
        loaded = next((each for each in self._list_manifests() if each.digest == reference.digest), None)
        if loaded is None:
            loaded = await self._models.read_manifest(reference)
            self._prefetched.append(loaded)
            self._link.send_report()
        self._models.start_table_loads(loaded)
        return loaded

    async def _read_issued_ticks(self) -> None:
        while True:
            with contextlib.suppress(DraftmarkError):
                await self.read_acknowledged_tick()
            await asyncio.sleep(_TICK_READ_INTERVAL_S)

    async def _compact_models(self) -> None:
        while True:
            await asyncio.sleep(_COMPACTION_INTERVAL_S)
            self._models.start_compactions(self._tick, self.has_busy_gateway)

    async def _delete_unused_files(self) -> None:
        while True:
            await self._models.delete_unused_files(self._list_manifests())
            await asyncio.sleep(_CLEANUP_INTERVAL_S)
