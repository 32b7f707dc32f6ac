"""Downloads, caches and opens the files of a manifest, off the event loop."""

import asyncio
import contextlib
import logging
import random
import time
import weakref
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

from draftmark.controller.view import decode_manifest
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.gateway.served_view import LoadedManifest, TableModels
from draftmark.model.coding.synopsis_format import decode_synopsis
from draftmark.model.estimation.store import StoredSynopsis
from draftmark.model.fitting.messages import decode_plan
from draftmark.schema import TableSchema
from draftmark.storage.host_slots import hold_slot
from draftmark.storage.model_files import FileReference, ModelFileStore
from draftmark.storage.model_transfer import FileDownload
from draftmark.tasks import cancel_tasks

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

FILE_GRACE_PERIOD_S = 30.0
_DOWNLOAD_LOCK_TIMEOUT_S = 0.5  # For a file of no size.
_MAX_PARALLEL_DOWNLOAD_COUNT = 16
_THREAD_COUNT = 4
_MIN_LARGE_BYTES = 4 << 20
_CACHE_TIMEOUT_S = 0.7  # For one disk access to a file of no size. After it, the file stays in memory.
_MIN_CACHE_BYTES_PER_S = 10_000_000
_CACHE_BYPASS_S = 10.0
_MIN_SPREAD_FILE_BYTES = 32 << 20  # All gateway hosts fetch at once, so one holder would limit a larger file.


class _Workers:
    """Loading has its own threads, so that a backlog of queries cannot delay the next watermark."""

    def __init__(self) -> None:
        self.download_slots = asyncio.Semaphore(_MAX_PARALLEL_DOWNLOAD_COUNT)
        self.executor = ThreadPoolExecutor(_THREAD_COUNT, "model-cache")
        self._disk_executor = ThreadPoolExecutor(_THREAD_COUNT, "model-disk")

    async def access_disk(self, timeout_s: float | None, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        async with asyncio.timeout(timeout_s):
            return await asyncio.get_running_loop().run_in_executor(self._disk_executor, function, *arguments)

    def close(self) -> None:
        self.executor.shutdown(wait=False)
        self._disk_executor.shutdown(wait=False)


class ModelCache:
    """The gateways of a host share the directory: one of them downloads a file, and all of them map it.

    Each table loads by itself, and small files and tables never wait for large ones.
    """

    def __init__(self, context: ProcessContext, handle_table_load: Callable[[LoadedManifest], None]) -> None:
        self.fetched_bytes = 0
        self.fetched_wire_bytes = 0
        self.queried_table_ids: set[str] = set()  # Only if models load lazily.
        self._context = context
        self._handle_table_load = handle_table_load
        self._store = ModelFileStore(context.gateway_config.cache_directory / "models", is_durable=False)
        self._models: dict[str, StoredSynopsis | None] = {}
        self._loads: dict[str, asyncio.Task[None]] = {}
        self._failed_digests: set[str] = set()
        self._latest_tables: dict[str, TableModels] = {}
        self._table_loads: set[asyncio.Task[None]] = set()
        self._table_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        self._small_workers, self._large_workers = _Workers(), _Workers()
        self._bypass_until_s = 0.0

    async def close(self) -> None:
        await cancel_tasks([*self._table_loads, *self._loads.values()])
        self._small_workers.close()
        self._large_workers.close()

    def has_model(self, digest: str) -> bool:
        return digest in self._models

    def is_table_needed(self, table_id: str) -> bool:
        return not self._context.gateway_config.loads_models_lazily or table_id in self.queried_table_ids

    async def read_manifest(self, reference: FileReference) -> LoadedManifest:
        return LoadedManifest(reference.digest, decode_manifest(await self._read_file(reference)))

    def start_table_loads(self, loaded: LoadedManifest) -> None:
        """Load the tables that `loaded` lacks. A file that has failed before is retried without being waited for."""
        schemas = {schema.table_id: schema for schema in self._context.topology.tables.values()}
        for table_id, view in loaded.manifest.tables.items():
            if not self.is_table_needed(table_id):
                continue
            files = [model.file for model in view.models if model.file]
            digests = tuple(file.digest for file in files)
            for record in (
                each for version in view.list_versions() for each in version.models + version.upcoming_models
            ):
                if (file := record.file) and file.digest not in self._models and file.digest not in self._loads:
                    self._loads[file.digest] = asyncio.create_task(self._load_model(file, record.plan))
            if len(files) < len(view.models) or not self._failed_digests.isdisjoint(digests):
                continue
            schema = view.get_model_schema(schemas[table_id]) if table_id in schemas else None
            table = loaded.tables.get(table_id) or self._latest_tables.get(table_id)
            if table and table.digests == digests and (schema is None or table.has_model_set(schema)):
                loaded.tables[table_id] = table
            elif table_id not in loaded.loading_table_ids:
                loaded.loading_table_ids.add(table_id)
                task = asyncio.create_task(self._load_table(loaded, table_id, schema, digests))
                self._table_loads.add(task)
                task.add_done_callback(self._table_loads.discard)

    def release_models(self, manifests: Collection[LoadedManifest]) -> None:
        digests = _collect_digests(manifests)
        self._models = {digest: model for digest, model in self._models.items() if digest in digests}
        self._failed_digests &= digests
        table_ids = {table_id for loaded in manifests for table_id in loaded.manifest.tables}
        self._latest_tables = {
            table_id: table
            for table_id, table in self._latest_tables.items()
            if table_id in table_ids and digests.issuperset(table.digests)
        }

    async def delete_unused_files(self, manifests: Collection[LoadedManifest]) -> None:
        digests = _collect_digests(manifests)
        with contextlib.suppress(OSError):
            await self._large_workers.access_disk(None, self._store.retain_files, digests, FILE_GRACE_PERIOD_S)

    async def _load_table(
        self, loaded: LoadedManifest, table_id: str, schema: TableSchema | None, digests: tuple[str, ...]
    ) -> None:
        try:
            if loads := [self._loads[digest] for digest in digests if digest in self._loads]:
                await asyncio.wait(loads)
            async with self._table_locks.setdefault(table_id, asyncio.Lock()):  # A slow table takes one thread.
                if loaded.is_released or not all(map(self.has_model, digests)):
                    return
                table = self._latest_tables.get(table_id)
                if table is None or table.digests != digests:
                    table = TableModels(digests, [each for digest in digests if (each := self._models[digest])])
                if schema is not None:
                    executor = self._get_workers(sum(model.measure_resident_bytes() for model in table.models)).executor
                    try:
                        await asyncio.wrap_future(executor.submit(table.get_model_set, schema))
                    except Exception:
                        # Queries on this table repeat the attempt and report the error; other tables are unaffected.
                        logger.exception("building the model set of table %s failed", schema.name)
                loaded.tables[table_id] = self._latest_tables[table_id] = table
        finally:
            loaded.loading_table_ids.remove(table_id)
            self._handle_table_load(loaded)

    async def _load_model(self, reference: FileReference, plan: FileReference | None) -> None:
        workers = self._get_workers(reference.size_bytes)
        try:
            async with workers.download_slots:
                content = await self._read_file(reference)
                plan_content = plan and await self._read_file(plan)
            opening = workers.executor.submit(_open_model, content, plan_content)
            self._models[reference.digest] = await asyncio.wrap_future(opening)
            self._failed_digests.discard(reference.digest)
        except Exception as error:
            is_unexpected = not isinstance(error, DraftmarkError)
            logger.warning("loading model file %s failed: %s", reference.digest, error, exc_info=is_unexpected)
            self._failed_digests.add(reference.digest)
        finally:
            del self._loads[reference.digest]

    def _get_workers(self, size_bytes: int) -> _Workers:
        return self._large_workers if size_bytes >= _MIN_LARGE_BYTES else self._small_workers

    async def _read_file(self, reference: FileReference) -> memoryview:
        """The manifests and deltas on which the watermark depends stay in memory while the disk is slow.

        Only disk accesses time out. If a slow download did, every process of an overloaded host would repeat it.
        """
        digest, content, timeout_s = reference.digest, None, None
        transfer_s = reference.size_bytes / _MIN_CACHE_BYTES_PER_S
        if reference.size_bytes < _MIN_SPREAD_FILE_BYTES:
            timeout_s = _CACHE_TIMEOUT_S + transfer_s
            if time.monotonic() < self._bypass_until_s:
                with contextlib.suppress(DraftmarkError):
                    return await self._download_file(reference)
        workers = self._get_workers(reference.size_bytes)
        path = self._store.get_path(digest)
        try:
            async with hold_slot(path, 1, _DOWNLOAD_LOCK_TIMEOUT_S + transfer_s, timeout_s, is_exempt=path.exists):
                if (cached := await workers.access_disk(timeout_s, self._store.map_file, digest)) is not None:
                    return cached
                content = await self._download_file(reference)
                await workers.access_disk(timeout_s, self._store.write_file, digest, content)
                return await workers.access_disk(timeout_s, self._store.map_file, digest, False) or content
        except OSError as error:
            if isinstance(error, TimeoutError):
                self._bypass_until_s = time.monotonic() + _CACHE_BYPASS_S
            logger.warning("keeping model file %s in memory, because the cache failed: %r", digest, error)
            return content or await self._download_file(reference)

    async def _download_file(self, reference: FileReference) -> memoryview:
        if reference.size_bytes >= _MIN_SPREAD_FILE_BYTES:
            holders = tuple(random.sample(reference.holders, len(reference.holders)))
            reference = FileReference(reference.digest, reference.size_bytes, holders)
        download = FileDownload(self._context, reference)
        content = await download.fetch_content()
        self.fetched_bytes += len(content)
        self.fetched_wire_bytes += download.wire_bytes
        return content


def _open_model(content: memoryview, plan: memoryview | None) -> StoredSynopsis | None:
    synopsis = decode_synopsis(bytes(content), decode_plan(bytes(plan)).reference if plan else None)
    return StoredSynopsis(synopsis) if synopsis.row_count else None


def _collect_digests(manifests: Collection[LoadedManifest]) -> set[str]:
    return {loaded.digest for loaded in manifests} | {
        file.digest for loaded in manifests for file in loaded.manifest.iterate_files()
    }
