"""Loads the models of a manifest's tables off the event loop, and compacts them in the background."""

import asyncio
import logging
from collections.abc import Callable, Collection, Coroutine, Iterator, Sequence
from typing import Any

import msgspec

from draftmark.catalog.replaced_rows import list_stored_schemas
from draftmark.catalog.schema import TableSchema
from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.view import ModelRecord, TableView, ViewManifest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.gateway.host_cache import HostCache
from draftmark.gateway.manifest_decoder import ManifestDecoder
from draftmark.gateway.runs import planning
from draftmark.gateway.runs.dictionaries import DictionaryLoader, UnitedDictionaries
from draftmark.gateway.runs.failures import FailureWeight
from draftmark.gateway.runs.planning import Job, TableFiles
from draftmark.gateway.runs.run_files import Run
from draftmark.gateway.runs.run_store import RunStore
from draftmark.gateway.runs.table_runs import TableRuns
from draftmark.gateway.served_view import LoadedManifest, TableModels
from draftmark.process.stage_timer import StageTimer
from draftmark.storage.model_files import FileReference, compute_digest

logger = logging.getLogger(__name__)

_COMPACTION_DELAY_SHARE = 0.5
_MAX_EXPIRING_DELAY_US = 2_000_000  # A run must be split before its first file expires.


class _Table:
    def __init__(self, store: RunStore, table_id: str) -> None:
        self.runs = TableRuns(store, table_id)
        self.dictionaries = DictionaryLoader(store, table_id)
        self.lock = asyncio.Lock()  # For replacing `latest` or its runs.
        self.latest: TableModels | None = None
        self.files = TableFiles((), None, None, 0, 0)  # Of `latest`.
        # `latest` has all models of this view, and is bound to this schema.
        self.served_inputs: tuple[TableView, TableSchema | None] | None = None
        self.is_compact = True
        self.is_compacting = False
        self.next_compaction_tick = 0  # Positive if the last plan had no job. The next one waits for this tick.
        self.planned_inputs: object = None  # Of the last compaction, which need not be planned again.
        self.compacted_runs: list[Run] = []  # They may wait for others, to replace stand-ins together.
        self.prefetch: asyncio.Task[None] | None = None
        self.prefetched_digests: tuple[str | None, ...] = ()
        self.prefetched_runs: list[Run] = []
        self.prefetched_dictionaries: UnitedDictionaries | None = None
        # The failed files for which a load has failed. Stand-ins may serve the rows of any other.
        self.blocking_digests: set[str] = set()

    def set_files(self, files: TableFiles) -> None:
        self.files, self.is_compact, self.next_compaction_tick, self.served_inputs = files, False, 0, None

    def has_other_limits(self, budget_bytes: float, view: TableView) -> bool:
        return not 0.8 < budget_bytes / self.files.budget_bytes < 1.25 or view.retention_us != self.files.retention_us

    def is_compaction_due(self, tick: int, core_count: float) -> bool:
        """Other processes start the same builds, so the disk has no better runs until a build is due here too."""
        if self.next_compaction_tick and not self.files.plan_compaction(self.runs.list_runs(), (), tick, core_count)[1]:
            self.next_compaction_tick = _choose_compaction_tick(self.files, tick)
            return False
        self.next_compaction_tick = 0
        return True

    def has_failed(self, record: ModelRecord) -> bool:
        digests = self.blocking_digests
        return bool(digests) and any(file.digest in digests for file in record.list_files())

    def record_load(self, files: TableFiles, runs: Sequence[Run]) -> None:
        if self.blocking_digests:
            self.blocking_digests -= {file.digest for record in files.records for file in record.list_files()}
        self.runs.failures.forget_failures(digest for run in runs for digest in run.info.digests)

    def list_available_records(self, view: TableView) -> list[ModelRecord]:
        """A file without holders counts as missing only once this host has failed to find it in its cache."""
        return [
            msgspec.structs.replace(record, file=None) if self.has_failed(record) and record.needs_rebuild else record
            for record in view.models
        ]


class ModelCache:
    """Each table loads by itself, and small files and tables never wait for large ones."""

    def __init__(self, context: ProcessContext, handle_table_load: Callable[[LoadedManifest], None]) -> None:
        self.files = HostCache(context)
        self.queried_table_ids: set[str] = set()  # Only if models load lazily.
        self._context = context
        self._handle_table_load = handle_table_load
        self._store = RunStore(self.files, context.gateway_config.cache_directory / "runs")
        self._decoder = ManifestDecoder()
        self._tables: dict[str, _Table] = {}
        self._loads: set[tuple[LoadedManifest, str]] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._tick = 0
        self._was_busy = False

    async def close(self) -> None:
        await cancel_tasks(self._tasks)
        for table in self._tables.values():
            await table.runs.close()
        self._store.close()
        self.files.close()

    def is_table_needed(self, table_id: str) -> bool:
        return not self._context.gateway_config.loads_models_lazily or table_id in self.queried_table_ids

    def list_prefetched_digests(self, manifest: ViewManifest) -> Iterator[str]:
        """Yield the files of `manifest` that are not served yet, but could be without delay."""
        for table_id, view in manifest.tables.items():
            if not self.is_table_needed(table_id):
                yield from (record.file.digest for record in _list_future_records(view) if record.file)
            elif table := self._tables.get(table_id):
                yield from filter(None, table.prefetched_digests)

    def list_unloadable_digests(self) -> Iterator[str]:
        for table in self._tables.values():
            if table.runs.failures.digests:
                yield from table.runs.failures.list_unloadable_digests()

    async def read_manifest(self, reference: FileReference) -> LoadedManifest:
        content = bytes(await self.files.read_model_file(reference))
        return LoadedManifest(reference.digest, self._decoder.decode_manifest(content))

    def start_table_loads(self, loaded: LoadedManifest) -> None:
        """Load the tables that `loaded` lacks. A file that has failed before is retried without being waited for."""
        schemas = list_stored_schemas(self._context.topology.tables.values())
        budgets = self._divide_budget(loaded.manifest)
        for table_id, budget_bytes in budgets.items():
            view = loaded.manifest.tables[table_id]
            if (table := self._tables.get(table_id)) is None:
                table = self._tables[table_id] = _Table(self._store, table_id)
            inputs = view, schemas.get(table_id)
            if table.latest and inputs == table.served_inputs and not table.has_other_limits(budget_bytes, view):
                loaded.tables.setdefault(table_id, table.latest)
                continue
            future_digests = _list_digests(_list_future_records(view))
            if future_digests and table.prefetch is None and future_digests != table.prefetched_digests:
                table.prefetch = self._start_task(self._prefetch_table(loaded, table_id, table, budget_bytes))
            schema = view.get_model_schema(schemas[table_id]) if table_id in schemas else None
            records = table.list_available_records(view)
            digests = _list_digests(records)
            models = loaded.get_table(table_id) or table.latest
            if models and models.digests == digests and (schema is None or models.has_model_set(schema)):
                loaded.set_table(table_id, models)
                if models is table.latest and table.has_other_limits(budget_bytes, view):
                    table.set_files(self._list_files(loaded.manifest, view, records, budget_bytes))
                if models is table.latest and all(digests) and not future_digests:
                    table.served_inputs = inputs
            elif (loaded, table_id) not in self._loads:
                missing = [record for record in records if record.file is None]
                if not all(record.time_limits for record in missing):
                    continue
                self._loads.add((loaded, table_id))
                if any(map(table.has_failed, records)):
                    loaded.failed_table_ids.add(table_id)
                elif not missing:
                    loaded.loading_table_ids.add(table_id)
                self._start_task(self._load_table(loaded, table_id, table, schema, budget_bytes))

    def release_models(self, manifests: Collection[LoadedManifest]) -> None:
        if failed_tables := [table for table in self._tables.values() if table.runs.has_failures()]:
            digests = _collect_digests(manifests)
            for table in failed_tables:
                table.runs.retain_failures(digests)
                table.blocking_digests &= digests
        table_ids = {table_id for loaded in manifests for table_id in loaded.manifest.tables}
        for table_id, table in list(self._tables.items()):
            if table_id not in table_ids:
                self._start_task(self._tables.pop(table_id).runs.close())
            elif table.prefetched_runs:
                views = [each.manifest.tables[table_id] for each in manifests if table_id in each.manifest.tables]
                if not any(map(_list_future_records, views)) and all(each.get_table(table_id) for each in manifests):
                    table.prefetched_digests, table.prefetched_runs, table.prefetched_dictionaries = (), [], None

    async def delete_unused_files(self, manifests: Collection[LoadedManifest]) -> None:
        await self._store.release_unused()
        await self.files.retain_model_files(_collect_digests(manifests))

    def start_compactions(self, tick: int, is_busy: bool = False) -> None:
        """`tick` is the watermark. All processes get the same arguments, so they start the same builds."""
        self._tick = tick
        tables = [table for table in self._tables.values() if not table.is_compact]
        core_count = planning.BUSY_BOUNDARY_CORE_COUNT if is_busy else planning.BOUNDARY_CORE_COUNT
        for table in tables:
            is_waiting = table.is_compacting or (tick < table.next_compaction_tick and is_busy == self._was_busy)
            if not is_waiting and table.is_compaction_due(tick, core_count / len(tables)):
                table.is_compacting = True
                self._start_task(self._compact_table(table, tick, core_count / len(tables)))
        self._was_busy = is_busy

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.discard)
        return task

    def _divide_budget(self, manifest: ViewManifest) -> dict[str, float]:
        demands = {
            table_id: planning.estimate_run_bytes(sum(record.size_bytes for record in view.models))
            for table_id, view in manifest.tables.items()
            if self.is_table_needed(table_id)
        }
        budget_bytes = self._context.topology.settings.model_budget_bytes
        return dict(zip(demands, planning.divide_budget(list(demands.values()), budget_bytes), strict=True))

    def _list_files(
        self, manifest: ViewManifest, view: TableView, records: Sequence[ModelRecord], budget_bytes: float
    ) -> TableFiles:
        options = view.group_columns, view.generated_columns, view.coarsening, view.list_controls()
        version = view.deletions, options, sorted(manifest.shard_generations.items())
        return TableFiles(
            [record for record in records if record.file and record.rows.row_count],
            compute_digest(msgspec.msgpack.encode(version)) if all(record.file for record in records) else None,
            view.retention_us,
            budget_bytes,
            planning.MAX_RUN_SHARE * self._context.topology.settings.model_budget_bytes,
        )

    async def _load_table(
        self, loaded: LoadedManifest, table_id: str, table: _Table, schema: TableSchema | None, budget_bytes: float
    ) -> None:
        view, timer = loaded.manifest.tables[table_id], StageTimer(logger, "table load")
        digests = _list_digests(records := table.list_available_records(view))
        try:
            async with table.lock:
                if loaded.is_released:
                    return
                if (models := table.latest) is None or models.digests != digests:
                    files = self._list_files(loaded.manifest, view, records, budget_bytes)
                    max_inline_cost_s = planning.MAX_INLINE_COST_S / max(len(loaded.loading_table_ids), 1)
                    timer.end_stage("lock")
                    runs = await table.runs.load_cover(files, self._tick, max_inline_cost_s)
                    timer.end_stage("cover")
                    models = TableModels(digests, runs, await table.dictionaries.load_dictionaries(runs))
                    table.latest = models
                    table.set_files(files)
                    table.record_load(files, runs)
                if schema is not None:
                    try:
                        await self._store.run_in_thread(models.get_model_set, schema)
                    except Exception:
                        # Queries on this table repeat the attempt and report the error; other tables are unaffected.
                        logger.exception("building the model set of table %s failed", schema.name)
                loaded.set_table(table_id, models)
                timer.log_stages("bind", runs=len(models.runs))
        except Exception as error:
            _log_failure(f"loading the models of table {table_id}", error)
            if not isinstance(error, DraftmarkError):  # No build has failed, so any of the files may be the cause.
                table.runs.failures.record_failure(filter(None, digests), FailureWeight.UNKNOWN)
            table.blocking_digests.update(table.runs.failures.digests)
            loaded.failed_table_ids.add(table_id)
        finally:
            self._loads.remove((loaded, table_id))
            if table_id in loaded.loading_table_ids or loaded.get_table(table_id):  # A report triggers the next retry.
                loaded.loading_table_ids.discard(table_id)
                self._handle_table_load(loaded)

    async def _prefetch_table(self, loaded: LoadedManifest, table_id: str, table: _Table, budget_bytes: float) -> None:
        try:
            view = loaded.manifest.tables[table_id]
            version = view.successor if view.successor and _has_all_files(view.successor) else view
            records = _list_future_records(view)
            files = self._list_files(loaded.manifest, version, records, budget_bytes)
            table.prefetched_runs = await table.runs.load_cover(files, self._tick, None)
            table.prefetched_dictionaries = await table.dictionaries.load_dictionaries(table.prefetched_runs)
            table.prefetched_digests = _list_digests(records)
            self._handle_table_load(loaded)
        except Exception as error:
            _log_failure(f"prefetching the models of table {table_id}", error)
        finally:
            table.prefetch = None

    async def _compact_table(self, table: _Table, tick: int, core_count: float) -> None:
        """Serve the best runs that the host has, and start the builds that are due."""
        try:
            async with table.lock:
                await table.runs.refresh_listing()
                if (inputs := (tick, core_count, table.files, table.runs.get_state())) == table.planned_inputs:
                    return
                is_served = await self._serve_best_runs(table)
                table.planned_inputs = inputs if is_served else None
                files, infos = table.files, table.runs.list_runs()
                busy_ranges = table.runs.list_busy_ranges()
                cover, jobs = files.plan_compaction(infos, busy_ranges, tick, core_count)
                table.is_compact = is_served and not busy_ranges and files.is_compact(infos, tick)
                if is_served and not (busy_ranges or jobs):
                    table.next_compaction_tick = _choose_compaction_tick(files, tick)
            if (runs := await table.runs.map_runs([info for span in cover for info in span.runs])) is not None:
                table.compacted_runs = runs
            for job in jobs:
                if table.runs.is_in_backoff(files, job.span):
                    table.planned_inputs = None
                else:
                    self._start_task(self._await_compaction(table, files, job, table.runs.start_build(files, job)))
        except Exception as error:
            _log_failure("compacting models", error)
        finally:
            table.is_compacting = False

    async def _serve_best_runs(self, table: _Table) -> bool:
        """Return whether `table.latest` now has them."""
        models = table.latest
        assert models is not None
        cover = table.files.find_cover(table.runs.list_runs(), self._tick, True)
        infos = [info for span in cover for info in span.runs]
        if infos == [run.info for run in models.runs]:
            return True
        if not all(span.runs for span in cover) or not (runs := await table.runs.map_runs(infos)):
            return False
        await self._store.run_in_thread(models.replace_runs, runs, await table.dictionaries.load_dictionaries(runs))
        return True

    async def _await_compaction(self, table: _Table, files: TableFiles, job: Job, build: asyncio.Task[Run]) -> None:
        try:
            table.compacted_runs = [*await table.runs.finish_build(files, job, build), *table.compacted_runs]
        except Exception as error:
            _log_failure("compacting models", error)


def _choose_compaction_tick(files: TableFiles, tick: int) -> int:
    """A merge is due at some age of its files. So an unchanged table is planned at geometric intervals."""
    age_us = tick - files.records[-1].rows.end.tick if files.records else 0
    max_delay_us = _MAX_EXPIRING_DELAY_US if files.retention_us else age_us
    return tick + max(min(int(_COMPACTION_DELAY_SHARE * age_us), max_delay_us), 1)


def _log_failure(activity: str, error: Exception) -> None:
    logger.warning("%s failed: %s", activity, error, exc_info=not isinstance(error, DraftmarkError))


def _list_digests(records: Sequence[ModelRecord]) -> tuple[str | None, ...]:
    return tuple(record.file.digest if record.file else None for record in records)


def _has_all_files(view: TableView) -> bool:
    return all(record.file for record in view.apply_upcoming_models())


def _list_future_records(view: TableView) -> tuple[ModelRecord, ...]:
    """Return the models that wait for the gateways before they replace `view.models`, if any do."""
    if view.successor and _has_all_files(view.successor):
        return view.successor.apply_upcoming_models()
    return view.apply_upcoming_models() if view.upcoming_models else ()


def _collect_digests(manifests: Collection[LoadedManifest]) -> set[str]:
    return {loaded.digest for loaded in manifests} | {
        file.digest for loaded in manifests for file in loaded.manifest.iterate_files()
    }
