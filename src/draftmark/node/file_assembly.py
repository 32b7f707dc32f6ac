"""Has the holders of a job's input files build its output, each from its own copies."""

import asyncio
import logging
import uuid
from collections import Counter
from collections.abc import Sequence

from msgspec.structs import replace

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.model_messages import BuildResult
from draftmark.controller.remote_tasks import run_remote_task
from draftmark.coordinator.context import ProcessContext
from draftmark.errors import DraftmarkError
from draftmark.node.report_messages import ASSEMBLE_FILE, AssembleRequest
from draftmark.storage.model_files import FileReference
from draftmark.storage.model_transfer import TARGET_COPY_COUNT, FileDistributor, get_node_address

logger = logging.getLogger(__name__)

# After the first result. It is shorter than the time for which nodes keep a file that no manifest lists.
_STRAGGLER_TIMEOUT_S = 20.0


async def assemble_on_holders(
    context: ProcessContext, distributor: FileDistributor, task: AssembleRequest, inputs: Sequence[FileReference]
) -> BuildResult | None:
    """Return None if no node holds most of `inputs`, or all that do fail. Missing or differing copies are copied."""
    held_bytes = Counter[str]()
    for file in inputs:
        held_bytes.update(dict.fromkeys(file.holders, file.size_bytes))
    min_bytes, nodes = sum(file.size_bytes for file in inputs) / 2, context.topology.nodes
    node_ids = [
        node_id
        for node_id, size_bytes in held_bytes.most_common()
        if size_bytes > min_bytes and node_id in nodes and not nodes[node_id].is_draining
        if node_id not in distributor.suspects
    ]

    async def call_holder(node_id: str) -> BuildResult | None:
        own_task = replace(task, task_id=uuid.uuid4().hex)
        try:
            address = get_node_address(context, node_id)
            arguments = own_task, own_task.task_id, task.request.row_count
            return await run_remote_task(context.rpc_client, address, ASSEMBLE_FILE, *arguments)
        except DraftmarkError as error:
            logger.warning("assembling a model file on %s failed: %s", node_id, error)
            return None

    calls = [asyncio.create_task(call_holder(node_id)) for node_id in node_ids[:TARGET_COPY_COUNT]]
    try:
        for call in asyncio.as_completed(calls):
            if first := await call:
                await asyncio.wait(calls, timeout=_STRAGGLER_TIMEOUT_S)
                copies = [result.file for each in calls if each.done() and (result := each.result())]
                holders = tuple(each.holders[0] for each in copies if each.digest == first.file.digest)
                return replace(first, file=await distributor.complete_copies(replace(first.file, holders=holders)))
        return None
    finally:
        await cancel_tasks(calls)
