"""The decoded plans that a node has used most recently."""

import asyncio

from draftmark.catalog.schema import TableSchema
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.fitting.messages import SharedPlan, decode_plan
from draftmark.model.fitting.reports import create_initial_plan
from draftmark.model.fitting.settings import FittingSettings
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import FileDownload

SETTINGS = FittingSettings()
_MAX_FILE_BYTES = 8 << 20  # Of all cached plans. Decoded, a plan with many pairs takes 45 times its file's bytes.


class PlanCache:
    def __init__(self, context: ProcessContext) -> None:
        self._context = context
        self._entries: dict[str, tuple[asyncio.Task[SharedPlan], int]] = {}  # By digest, the least recent first.

    async def load_plan(self, schema: TableSchema, file: FileReference | None) -> SharedPlan:
        """Return the plan in `file`, or without one the initial plan. Concurrent callers share one download."""
        if file is None:
            return await asyncio.to_thread(create_initial_plan, schema, SETTINGS)
        task, _ = self._entries.pop(file.digest, (None, 0))
        if task is None or (task.done() and (task.cancelled() or task.exception())):
            task = asyncio.create_task(self._download_plan(file))
            task.add_done_callback(lambda done: done.cancelled() or done.exception())  # Its callers may have left.
            while self._entries and sum(size_bytes for _, size_bytes in self._entries.values()) > _MAX_FILE_BYTES:
                del self._entries[next(iter(self._entries))]
        self._entries[file.digest] = task, file.size_bytes
        shared = await asyncio.shield(task)
        assert shared.reference is not None
        if (names := shared.reference.header.schema.group_columns) != schema.group_columns:
            message = f"plan {file.digest} has the group columns {names}, expected {schema.group_columns}"
            raise DraftmarkError(ErrorCode.INTERNAL, message)
        return shared

    async def _download_plan(self, file: FileReference) -> SharedPlan:
        return await asyncio.to_thread(decode_plan, bytes(await FileDownload(self._context, file).fetch_content()))
