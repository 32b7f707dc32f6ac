"""The calls that build models, and the call with which gateways follow the controller."""

from enum import StrEnum

import msgspec

from draftmark.controller.view import ModelKind, ModelRecord, RowRange
from draftmark.model.compact_delta import ReferenceOffer
from draftmark.rpc import Empty, Method
from draftmark.schema import TableSchema
from draftmark.storage.model_files import FileReference

MIN_LARGE_VALUE_COUNT = 500_000
_MAX_SMALL_JOB_ROW_COUNT = 1_000_000
MAX_SPREAD_HOST_COUNT = 64  # Up to this many hosts, spreading the work matters more than fewer reports.


class ShardRows(msgspec.Struct, frozen=True):
    shard_id: int
    schema: TableSchema
    after_tick: int
    through_tick: int


class CountRowsRequest(msgspec.Struct, frozen=True):
    shard_id: int
    schemas: dict[str, TableSchema]  # By table id.
    ranges: list[tuple[str, int, int]]  # (table_id, after_tick, through_tick)
    task_id: str = ""  # Empty for a call with a timeout instead of heartbeats.


class DeltaRequest(msgspec.Struct, frozen=True):
    task_id: str  # For CANCEL_DELTA. Retries and hedges to other replicas share it.
    shard_rows: tuple[ShardRows, ...]  # Of replicas on the node that receives the request.
    sample_rate: float
    is_large: bool
    offer: ReferenceOffer | None = None  # If given, the delta is a compact one.


class TrainingQueue(StrEnum):
    """Each queue has its own slots on every host, so a long job never delays a shorter kind."""

    URGENT = "urgent"
    MERGE = "merge"
    BULK = "bulk"
    HISTORY = "history"


class RowSource(msgspec.Struct, frozen=True):
    node_id: str
    rows: ShardRows


class SendRowsRequest(msgspec.Struct, frozen=True):
    """The task's output is one Arrow stream per chunk of rows."""

    task_id: str
    output_address: str
    rows: ShardRows


class TrainPieceRequest(msgspec.Struct, frozen=True):
    """The task's output is the summary or the report of all `sources` together; nothing if they have no rows."""

    task_id: str
    output_address: str
    sources: tuple[RowSource, ...]  # On one host. The first is on the node that receives the request.
    queue: TrainingQueue
    message: bytes  # The request of the merger, for a summary or for a report.
    retains_report: bool = False  # The node keeps the partitions of the report, and the output is a RetainedReport.
    is_large: bool = False  # The task takes several times the bytes of a large window in memory.
    is_small: bool = False  # The task has its own slots, so that it does not wait for another table's bulk load.
    memory_bytes: int = 0  # The task's expected peak.
    is_rebuild: bool = False  # See `BuildModelRequest`.


class ExtensionBase(msgspec.Struct, frozen=True):
    """The window before a job's rows. If the merger can add them to it, the result has the rows of both."""

    rows: RowRange
    digest: str
    origin_row_count: int
    max_bytes: int  # Of the extended window.


class BuildModelRequest(msgspec.Struct, frozen=True):
    schema: TableSchema
    parts: tuple[RowRange, ...]
    kind: ModelKind
    max_bytes: int | None  # None for a model of points: a delta, or a window that keeps every row.
    shard_ids: tuple[int, ...]
    queue: TrainingQueue
    delta_files: tuple[FileReference, ...] = ()  # If given, the model is their concatenation and no rows are read.
    memory_share: float = 1.0  # Of the memory that the merger would use otherwise.
    task_id: str = ""
    base: ExtensionBase | None = None
    avoided_node_ids: frozenset[str] = frozenset()  # They have no memory or CPU time to spare for reports.
    job_id: str = ""  # If given, the job outlives the call, and a call with the same id waits for the same job.
    backlog_s: float = 0.0  # For a new delta, the age of the table's oldest one.
    key_count: int = 0  # Estimated from the models that the window replaces or extends.
    has_unknown_keys: bool = False  # One of those models has no file, so `key_count` omits its keys.
    is_rebuild: bool = False  # It can take minutes, so the first-level jobs of its `queue` do not wait for its memory.

    @property
    def row_count(self) -> int:
        return sum(part.row_count for part in self.parts)

    @property
    def rows(self) -> RowRange:
        return RowRange(self.parts[0].start, self.parts[-1].end, self.row_count)

    @property
    def is_large(self) -> bool:
        """Large deltas have their own threads and slots, so that a small one never waits for them."""
        return self.row_count * len(self.schema.columns) >= MIN_LARGE_VALUE_COUNT

    @property
    def is_small_job(self) -> bool:
        """Training on so few rows takes mostly fixed costs, which hold the GIL."""
        return self.row_count <= _MAX_SMALL_JOB_ROW_COUNT

    def list_shard_rows(self) -> list[ShardRows]:
        return [
            ShardRows(shard_id, self.schema, part.start.get_tick(shard_id), part.end.get_tick(shard_id))
            for part in self.parts
            for shard_id in filter(part.spans_shard, self.shard_ids)
        ]


class RetainedReport(msgspec.Struct, frozen=True):
    report_id: str
    sources: tuple[RowSource, ...]

    @property
    def node_id(self) -> str:
        return self.sources[0].node_id


class ReadPartitionRequest(msgspec.Struct, frozen=True):
    report_id: str
    partition: int | None  # With None, the call only checks that the node has the report.


class CombineReportsRequest(msgspec.Struct, frozen=True):
    """The task's output is the sum of one partition of `reports`."""

    task_id: str
    output_address: str
    reports: list[tuple[str, str]]  # (node_id, report_id)
    partition: int
    queue: TrainingQueue
    message: bytes  # The request of the merger for a report.


class TaskHeartbeat(msgspec.Struct, frozen=True):
    task_id: str
    is_cancelled: bool = False


class TaskOutput(msgspec.Struct, frozen=True):
    task_id: str
    content: bytes


class GatewayReport(msgspec.Struct, frozen=True):
    gateway_id: str
    staged_digest: str  # The last staged manifest that the gateway was told of.
    ready_digests: frozenset[str]  # The manifests and upcoming models that it has loaded.
    awaited_tick: int  # A query waits for this watermark.
    written_tick: int  # Rows with this tick have been acknowledged.
    optimize_ticks: dict[str, int]  # OPTIMIZE TABLE statements in progress, by table id.
    is_busy: bool = False  # With queries.


class ControllerReport(msgspec.Struct, frozen=True):
    staged_manifest: FileReference | None
    optimize_errors: dict[str, tuple[int, str]]  # By table id: the requests through this tick failed, and why.
    has_busy_gateway: bool = False


COUNT_ROWS = Method("count_rows_v2", CountRowsRequest, list[int])
BUILD_DELTA = Method("build_delta_v3", DeltaRequest, bytes, "training")  # The response is empty if there are no rows.
CANCEL_DELTA = Method("cancel_delta", str, Empty, "training")
SEND_ROWS = Method("send_rows", SendRowsRequest, Empty, "training")
TRAIN_PIECE = Method("train_piece_v2", TrainPieceRequest, Empty, "training")
READ_PARTITION = Method("read_report_partition", ReadPartitionRequest, bytes, "training")
RELEASE_REPORT = Method("release_report", str, Empty)
COMBINE_REPORTS = Method("combine_reports", CombineReportsRequest, Empty, "training")
BUILD_MODEL = Method("build_model_v4", BuildModelRequest, ModelRecord, "training")
CANCEL_JOB = Method("cancel_job", str, Empty)
RENEW_TASK = Method("renew_task", TaskHeartbeat, Empty)
WRITE_TASK_OUTPUT = Method("write_task_output", TaskOutput, Empty, "training")
# A long poll: it returns when another manifest is staged, or after POLL_INTERVAL_S.
POLL_CONTROLLER = Method("poll_controller", GatewayReport, ControllerReport)
POLL_INTERVAL_S = 1.0
