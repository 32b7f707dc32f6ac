"""Jobs that outlive the controller that started them, so that its successor receives their results."""

import asyncio
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from draftmark.concurrency.tasks import cancel_tasks
from draftmark.controller.model_messages import BuildResult
from draftmark.rpc import Empty

# Longer than a failover, and shorter than the time for which nodes keep a file that no manifest lists.
_GRACE_PERIOD_S = 30.0


@dataclass
class _Job:
    task: asyncio.Task[BuildResult]
    caller_count: int = 0
    timer: asyncio.TimerHandle | None = None


class ResumableJobs:
    """A job, or its result, is kept for `_GRACE_PERIOD_S` after its last caller has left."""

    def __init__(self) -> None:
        self._jobs: dict[str, _Job] = {}

    async def close(self) -> None:
        await cancel_tasks([self._jobs.pop(job_id).task for job_id in list(self._jobs)])

    async def run_job(self, job_id: str, build: Callable[[], Coroutine[Any, Any, BuildResult]]) -> BuildResult:
        """Wait for the job `job_id`. Start it with `build` if this node does not have it."""
        if job_id not in self._jobs:
            self._jobs[job_id] = _Job(asyncio.create_task(build()))
        job = self._jobs[job_id]
        job.caller_count += 1
        if job.timer:
            job.timer.cancel()
        try:
            return await asyncio.shield(job.task)
        except Exception:
            self._remove_job(job_id)  # The traceback references the merger's memory.
            raise
        finally:
            job.caller_count -= 1
            if not job.caller_count and job_id in self._jobs:
                job.timer = asyncio.get_running_loop().call_later(_GRACE_PERIOD_S, self._remove_job, job_id)

    async def cancel_job(self, job_id: str) -> Empty:
        self._remove_job(job_id)
        return Empty()

    def _remove_job(self, job_id: str) -> None:
        if job := self._jobs.pop(job_id, None):
            job.task.cancel()
