"""The calls between a job's merger and the nodes that report on their rows."""

import msgspec

from draftmark.controller.model_messages import BuildModelRequest, BuildResult, ShardRows, TrainingQueue
from draftmark.model.fitting.limits import FileLimits
from draftmark.model.fitting.reports import ReportFormat
from draftmark.rpc import Empty, Method
from draftmark.storage.model_files import FileReference


class FitTask(msgspec.Struct, frozen=True, tag=True):
    plan: FileReference | None
    report_format: ReportFormat
    # If given, the report is of the rows that this many deletions leave, and the schema's further deletions remove.
    deletion_count: int | None = None


class PilotTask(msgspec.Struct, frozen=True, tag=True):
    row_count: int  # Of all reports of the job.
    learned_sets: tuple[tuple[str, ...], ...] = ()  # See `FittingSettings`.


ReportTask = FitTask | PilotTask


class DeltaRequest(msgspec.Struct, frozen=True):
    task_id: str  # For CANCEL_DELTA. Retries and hedges to other replicas share it.
    shard_rows: tuple[ShardRows, ...]  # Of replicas on the node that receives the request.
    task: FitTask
    is_large: bool


class ReportSource(msgspec.Struct, frozen=True):
    node_id: str
    rows: ShardRows


class SendRowsRequest(msgspec.Struct, frozen=True):
    """The task's output is one Arrow stream per chunk of rows."""

    task_id: str
    output_address: str
    rows: ShardRows
    deletion_count: int | None  # See `FitTask`.


class ReportRequest(msgspec.Struct, frozen=True):
    """The task's output is the report of all `sources` together; nothing if they have no rows."""

    task_id: str
    output_address: str
    sources: tuple[ReportSource, ...]  # On one host. The first is on the node that receives the request.
    task: ReportTask
    queue: TrainingQueue
    is_small: bool  # The task has its own slots, so that it does not wait for another table's bulk load.
    memory_bytes: int  # The task's expected peak.
    is_rebuild: bool  # See `training_memory.is_rebuild`.


class AssembleRequest(msgspec.Struct, frozen=True):
    """Build the file of a BuildWindow or AddFiles job from files that the node holds, and store it only there."""

    task_id: str
    request: BuildModelRequest
    report: bytes  # The merged report of a BuildWindow.
    limits: FileLimits
    seed: int


BUILD_DELTA = Method("build_delta_v4", DeltaRequest, bytes, "training")  # The response is empty if there are no rows.
CANCEL_DELTA = Method("cancel_delta", str, Empty, "training")
SEND_ROWS = Method("send_rows_v2", SendRowsRequest, Empty, "training")
BUILD_REPORT = Method("build_report", ReportRequest, Empty, "training")
ASSEMBLE_FILE = Method("assemble_file", AssembleRequest, BuildResult, "training")
