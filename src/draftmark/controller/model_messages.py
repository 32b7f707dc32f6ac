"""The controller's calls that build plans and model files, and the call with which gateways follow the controller.

Any node can run any job, as its *merger*: it collects reports from one replica of each shard, and stores the resulting
file on several nodes. A job keeps no state that another one needs, so a failed job is simply repeated, on any node. A
model file decodes only under its plan, so a manifest that lists the file must keep the plan's file, too.
"""

from enum import StrEnum

import msgspec

from draftmark.catalog.schema import TableSchema
from draftmark.controller.view import PlanFit, RowRange
from draftmark.model.fitting.learned_controls import Control, LearnedMeasure, add_learned_columns, list_measures
from draftmark.process.formats import FORMAT_VERSION
from draftmark.rpc import Empty, Method
from draftmark.storage.model_files import FileReference

MIN_LARGE_VALUE_COUNT = 500_000
MAX_SPREAD_HOST_COUNT = 64  # Up to this many hosts, spreading the work matters more than fewer reports.
_MAX_SMALL_JOB_ROW_COUNT = 1_000_000

TimeLimits = tuple[int, int]  # Inclusive limits of the time column's stored values. No row need attain them.


class TrainingQueue(StrEnum):
    """Each queue has its own slots on every host, so a long job never delays a shorter kind."""

    URGENT = "urgent"
    MERGE = "merge"
    BULK = "bulk"
    HISTORY = "history"


class ModelFile(msgspec.Struct, frozen=True):
    file: FileReference
    plan: FileReference | None  # None for a self-contained file.


class BuildPlan(msgspec.Struct, frozen=True, tag=True):
    """Draw a pilot sample from the request's `rows`, count their strata, and make a plan.

    A streaming plan is for deltas and windows until it expires; `rows` should be all of the table's, or its newest. A
    settled plan is only for windows of `rows` themselves: for OPTIMIZE TABLE, or to rebuild many rows. Here,
    `rows.row_count` may be an upper bound.
    """

    is_settled: bool = False
    previous_plan: FileReference | None = None  # Its structure is kept if it still fits.
    window_count: int = 1  # Of a settled plan: the expected number of files.


class BuildDelta(msgspec.Struct, frozen=True, tag=True):
    """Fit a lossless file with a new sample and few totals, at once and at normal priority: a tick waits for it."""

    plan: FileReference | None


class BuildWindow(msgspec.Struct, frozen=True, tag=True):
    """Fit the grids of `plan`, with the sample of `deltas`, which have exactly the request's rows.

    The deltas may have other plans and fewer columns. Without `deltas`, or if one has no plan, a new sample is drawn.
    """

    plan: FileReference
    deltas: tuple[ModelFile, ...] = ()


class AddFiles(msgspec.Struct, frozen=True, tag=True):
    """Add `inputs`, which have exactly the request's rows, without reading a row. One input is only reduced.

    The inputs are all deltas or all windows. The result has the plan of the last input that has one. It has the lowest
    resolution and sampling rate of any input, so windows of different plans may lose their bins.
    """

    inputs: tuple[ModelFile, ...]
    is_delta: bool
    is_inspection: bool = False  # Return the one input itself, with its `plan_fit`. It needs cluster version 4.


class SubtractRows(msgspec.Struct, frozen=True, tag=True):
    """Remove from `base` the rows of the deletions in (`deletion_count`, `schema.deletion_count`].

    The request's `rows` are those of `base`, with the positive `row_count` that remains. The result keeps the plan.
    Until it is built, the shards must not purge those deletions. The rows are fitted again instead if the sample cannot
    tell which are deleted: if a condition is on a long text, or a tombstone's `through_tick` is inside `rows`. So do
    not join files across that tick while the deletion is pending.
    """

    base: ModelFile
    is_delta: bool
    deletion_count: int  # The deletions that `base` omits already.


Job = BuildPlan | BuildDelta | BuildWindow | AddFiles | SubtractRows


class ShardRows(msgspec.Struct, frozen=True):
    shard_id: int
    schema: TableSchema
    after_tick: int
    through_tick: int
    learned_measures: tuple[LearnedMeasure, ...] = ()  # The fitter computes them.


class BuildModelRequest(msgspec.Struct, frozen=True):
    """A job's plans and files must have the `group_columns` of `schema`. They may lack its newest columns."""

    schema: TableSchema  # From `TableView.get_model_schema`.
    rows: RowRange  # The job fails with INTERNAL unless a model file has exactly `rows.row_count`.
    shard_ids: tuple[int, ...]
    job: Job
    table_row_count: int  # Of the whole table, with `rows`. It sets the sampling rate, and when a plan expires.
    queue: TrainingQueue = TrainingQueue.URGENT
    # The limit of all files of the table. It lowers the sampling rate and the grids' values per row, equally in each
    # file. Each key keeps one entry regardless.
    max_bytes: int | None = None
    task_id: str = ""  # For RENEW_TASK.
    job_id: str = ""  # If given, the job outlives the call, and a call with the same id waits for the same job.
    avoided_node_ids: frozenset[str] = frozenset()  # They have no memory or CPU time to spare for reports.
    key_count: int = 0  # The estimated values of the group columns in `rows`, for the memory budget.
    learned_controls: tuple[Control, ...] = ()

    @property
    def fitted_schema(self) -> TableSchema:
        return add_learned_columns(self.schema, list_measures(self.learned_controls))

    @property
    def row_count(self) -> int:
        return self.rows.row_count

    @property
    def is_large(self) -> bool:
        """Large deltas have their own threads and slots, so that a small one never waits for them."""
        return self.row_count * len(self.schema.columns) >= MIN_LARGE_VALUE_COUNT

    @property
    def is_small_job(self) -> bool:
        """Fitting so few rows takes mostly fixed costs, which hold the GIL."""
        return self.row_count <= _MAX_SMALL_JOB_ROW_COUNT

    def list_shard_rows(self) -> list[ShardRows]:
        start, end, measures = self.rows.start, self.rows.end, list_measures(self.learned_controls)
        return [
            ShardRows(shard_id, self.schema, start.get_tick(shard_id), end.get_tick(shard_id), measures)
            for shard_id in filter(self.rows.spans_shard, self.shard_ids)
        ]


class BuildResult(msgspec.Struct, frozen=True):
    file: FileReference  # Of a BuildPlan, the plan's file.
    plan: FileReference | None = None  # For `ModelRecord.plan`. It is one of the request's references.
    key_sketch: bytes = b""  # See `key_limit`.
    time_limits: TimeLimits | None = None  # None without a time column.
    # Of a BuildWindow: the table has outgrown the streaming plan, or the window's rows differ from what it expects. An
    # expired plan costs width, never coverage, so it stays in use until the next one is built.
    is_plan_expired: bool = False
    # Of a BuildPlan. A window should close at `window_row_count` rows. A file of more than `max_window_row_count` rows
    # gets a lower sampling rate, which bounds the nodes' memory, so settled and added windows should stay below that.
    window_row_count: int = 0
    max_window_row_count: int = 0
    plan_fit: PlanFit = PlanFit.UNKNOWN  # Of a file that is fitted to rows, or inspected.


class CountRowsRequest(msgspec.Struct, frozen=True):
    shard_id: int
    schemas: dict[str, TableSchema]  # By table id.
    ranges: list[tuple[str, int, int]]  # (table_id, after_tick, through_tick)
    task_id: str = ""  # Empty for a call with a timeout instead of heartbeats.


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
    format_version: int = FORMAT_VERSION  # The latest that it knows.


class ControlDemand(msgspec.Struct, frozen=True, array_like=True):
    table_id: str
    control: Control
    owner_id: str = ""
    wide_count: int = 0  # The answers that missed `max_error` or scanned rows. 0 reports the use of a learned control.


class ControllerReport(msgspec.Struct, frozen=True):
    staged_manifest: FileReference | None
    optimize_errors: dict[str, tuple[int, str]]  # By table id: the requests through this tick failed, and why.
    has_busy_gateway: bool = False


COUNT_ROWS = Method("count_rows_v2", CountRowsRequest, list[int])
# For each range, from the segments' statistics. None if it has no rows, or its table has no time column.
FIND_TIME_LIMITS = Method("find_time_limits", CountRowsRequest, list[TimeLimits | None])
BUILD_MODEL = Method("build_model_v5", BuildModelRequest, BuildResult, "training")
CANCEL_JOB = Method("cancel_job", str, Empty)
RENEW_TASK = Method("renew_task", TaskHeartbeat, Empty)
WRITE_TASK_OUTPUT = Method("write_task_output", TaskOutput, Empty, "training")
# A long poll: it returns when another manifest is staged, or after POLL_INTERVAL_S.
POLL_CONTROLLER = Method("poll_controller", GatewayReport, ControllerReport)
POLL_INTERVAL_S = 1.0
REPORT_DEMAND = Method("report_demand", list[ControlDemand], Empty)
# Takes a format version. Returns the ids of the gateways that report an earlier one within the next few seconds.
LIST_EARLIER_GATEWAYS = Method("list_earlier_gateways", int, list[str])
