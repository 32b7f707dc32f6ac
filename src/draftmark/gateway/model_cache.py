"""Downloads, caches and opens the files of a manifest, off the event loop."""

import asyncio
import contextlib
import logging
import mmap
import random
from collections.abc import Callable, Collection
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

import numpy as np

from draftmark.controller.view import Manifest, decode_view
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.gateway.served_view import LoadedManifest, TableModels
from draftmark.model.base_model import Model
from draftmark.model.model_set import open_model
from draftmark.storage.host_slots import hold_slot
from draftmark.storage.model_files import FileReference, ModelFileStore
from draftmark.storage.model_transfer import FileDownload
from draftmark.tasks import cancel_tasks

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

FILE_GRACE_PERIOD_S = 30.0
_DOWNLOAD_LOCK_TIMEOUT_S = 0.5
_MAX_PARALLEL_DOWNLOAD_COUNT = 16
_MIN_SPREAD_FILE_BYTES = 32 << 20  # All gateway hosts fetch at once, so one holder would limit a larger file.


class ModelCache:
    """The gateways of a host share the directory: one of them downloads a file, and all of them map it."""

    def __init__(self, context: ProcessContext) -> None:
        self.fetched_bytes = 0
        self.fetched_wire_bytes = 0
        self._context = context
        self._store = ModelFileStore(context.gateway_config.cache_directory / "models", is_durable=False)
        self._models: dict[str, Model] = {}
        self._loads: dict[str, asyncio.Task[None]] = {}
        self._failed_digests: set[str] = set()
        self._download_slots = asyncio.Semaphore(_MAX_PARALLEL_DOWNLOAD_COUNT)
        # Loading has its own threads, so that a backlog of queries cannot delay the next watermark.
        self._executor = ThreadPoolExecutor(4, "model-cache")

    async def close(self) -> None:
        await cancel_tasks(self._loads.values())
        self._executor.shutdown(wait=False)

    def has_model(self, digest: str) -> bool:
        return digest in self._models

    async def load_manifest(self, reference: FileReference, previous: LoadedManifest | None) -> LoadedManifest:
        """Omit the tables with a file that cannot be fetched. Such files are retried without being waited for."""
        manifest = decode_view(await self._read_file(reference), Manifest)
        loads = [
            load
            for table in manifest.tables.values()
            for model in table.models
            if model.file and (load := self._start_load(model.file)) and model.file.digest not in self._failed_digests
        ]
        if loads:
            await asyncio.wait(loads)
        for table in manifest.tables.values():
            for model in table.upcoming_models:
                if model.file:
                    self._start_load(model.file)
        tables = {}
        for table_id, table in manifest.tables.items():
            digests = tuple(model.file.digest if model.file else "" for model in table.models)
            previous_table = previous.tables.get(table_id) if previous else None
            if previous_table is not None and previous_table.digests == digests:
                tables[table_id] = previous_table
            elif all(map(self.has_model, digests)):
                tables[table_id] = TableModels(digests, [self._models[digest] for digest in digests])
        loaded = LoadedManifest(reference.digest, manifest, tables)
        await self.build_model_sets(loaded)
        return loaded

    async def build_model_sets(self, loaded: LoadedManifest) -> None:
        for schema in list(self._context.topology.tables.values()):
            table = loaded.tables.get(schema.table_id)
            if table is not None and not table.has_model_set(schema):
                try:
                    await self._run_in_thread(table.get_model_set, schema)
                except Exception:
                    # Queries on this table repeat the attempt and report the error; other tables are unaffected.
                    logger.exception("building the model set of table %s failed", schema.name)

    def release_models(self, manifests: Collection[LoadedManifest]) -> None:
        digests = _collect_digests(manifests)
        self._models = {digest: model for digest, model in self._models.items() if digest in digests}
        self._failed_digests &= digests

    async def delete_unused_files(self, manifests: Collection[LoadedManifest]) -> None:
        with contextlib.suppress(OSError):
            await self._run_in_thread(self._store.retain_files, _collect_digests(manifests), FILE_GRACE_PERIOD_S)

    def _start_load(self, reference: FileReference) -> asyncio.Task[None] | None:
        if reference.digest not in self._models and reference.digest not in self._loads:
            self._loads[reference.digest] = asyncio.create_task(self._load_model(reference))
        return self._loads.get(reference.digest)

    async def _load_model(self, reference: FileReference) -> None:
        try:
            self._models[reference.digest] = await self._run_in_thread(
                _open_resident_model, await self._read_file(reference)
            )
        except Exception as error:
            is_unexpected = not isinstance(error, DraftmarkError)
            logger.warning("loading model file %s failed: %s", reference.digest, error, exc_info=is_unexpected)
            self._failed_digests.add(reference.digest)
        finally:
            del self._loads[reference.digest]

    async def _read_file(self, reference: FileReference) -> memoryview:
        digest, content = reference.digest, None
        async with self._download_slots:
            try:
                async with hold_slot(self._store.get_path(digest), 1, _DOWNLOAD_LOCK_TIMEOUT_S):
                    if (cached := await self._run_in_thread(self._store.map_file, digest)) is not None:
                        return cached
                    content = await self._download_file(reference)
                    await self._run_in_thread(self._store.write_file, digest, content)
                    return await self._run_in_thread(self._store.map_file, digest, False) or content
            except OSError as error:
                logger.warning("keeping model file %s in memory, because the cache failed: %s", digest, error)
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

    async def _run_in_thread(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *arguments)


def _open_resident_model(content: memoryview) -> Model:
    """Fault in the pages here, without the GIL, so that the first queries of the view do not."""
    np.frombuffer(content, np.uint8)[:: mmap.PAGESIZE].max(initial=0)
    return open_model(content)


def _collect_digests(manifests: Collection[LoadedManifest]) -> set[str]:
    return {loaded.digest for loaded in manifests} | {
        file.digest for loaded in manifests for file in loaded.manifest.iterate_files()
    }
