"""The published view: which model files answer for which rows.

The coordinator holds one small ViewRecord. It names a manifest file, which lists the models of every table.
"""

import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from enum import IntEnum
from typing import Any, TypeVar

import msgspec

from draftmark.catalog.replaced_rows import get_replaced_table_id
from draftmark.catalog.schema import TableSchema
from draftmark.coordinator import records
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.fitting.learned_controls import Control
from draftmark.process.formats import LATEST_FORMATS, get_active_formats
from draftmark.storage.model_files import Buffer, FileReference

VIEW_KEY = records.VIEW_KEY
# The ViewRecord that the controller continues from while a rebuilt coordinator has no published view.
RECOVERY_VIEW_KEY = "recovery_view"
# The newest ViewRecord that a rebuild with data loss has found. Only its retained ticks are used.
LOST_VIEW_KEY = "lost_view"
MODEL_FORMAT_VERSION = 6  # Of model files and plan files.
GRACE_PERIOD_S = 60.0  # Rows stay on disk for at least this long after the last view that covers them.

RecordT = TypeVar("RecordT", bound=msgspec.Struct)


class Cut(msgspec.Struct, frozen=True, array_like=True):
    """A position in every shard's log: `tick`, except on the shards that have an earlier tick in `lagging_ticks`."""

    tick: int
    lagging_ticks: dict[int, int] = {}

    def get_tick(self, shard_id: int) -> int:
        return self.lagging_ticks.get(shard_id, self.tick)

    @property
    def min_tick(self) -> int:
        return min(self.lagging_ticks.values(), default=self.tick)

    def advance_lagging_ticks(self, min_tick: int) -> "Cut":
        return Cut(self.tick, {shard_id: max(tick, min_tick) for shard_id, tick in self.lagging_ticks.items()})


class RowRange(msgspec.Struct, frozen=True, array_like=True):
    """The `row_count` rows of one table that are after `start` and not after `end`."""

    start: Cut
    end: Cut
    row_count: int

    def spans_shard(self, shard_id: int) -> bool:
        return self.start.get_tick(shard_id) < self.end.get_tick(shard_id)

    @property
    def oldest_tick(self) -> int:
        """Every row is after it. It precedes `start.tick` if the range has the rows of a shard that had lagged."""
        return min(
            [self.start.tick, *(tick for key, tick in self.start.lagging_ticks.items() if self.spans_shard(key))]
        )

    def trim_start(self, tick: int) -> "RowRange":
        """Return the range without its rows through `tick`, which only lagging shards have. `row_count` stays."""
        return RowRange(self.start.advance_lagging_ticks(tick), self.end.advance_lagging_ticks(tick), self.row_count)

    def split_ticks(self, ticks: Iterable[int]) -> "list[RowRange]":
        """Split the range at the ascending `ticks`. The row count of each part is an upper bound."""
        cuts = [
            Cut(tick, {shard_id: min(tick, covered) for shard_id, covered in self.end.lagging_ticks.items()})
            for tick in ticks
            if self.start.tick < tick < self.end.tick
        ]
        return [RowRange(*ends, self.row_count) for ends in itertools.pairwise([self.start, *cuts, self.end])]

    def contains_range(self, other: "RowRange") -> bool:
        return self.start.tick <= other.start.tick and other.end.tick <= self.end.tick

    def overlaps_range(self, other: "RowRange") -> bool:
        return self.start.tick < other.end.tick and other.start.tick < self.end.tick


class ModelKind(IntEnum):
    DELTA = 0
    WINDOW = 1
    SETTLED = 2


class PlanFit(IntEnum):
    """How a file's rows compare with what its plan expects. See `model.fitting.drift`."""

    TYPICAL = 0
    ATYPICAL = 1  # Its limits, columns or buckets are worse than planned, and would spread to any sum that has it.
    DEGRADED = 2  # Likewise, but fitting its rows again gives a better file.
    UNKNOWN = 3  # Cluster version 3 has built it, or a part of it.


class SubtractionBase(msgspec.Struct, frozen=True, array_like=True):
    """The file of a model's rows after only the first `deletion_count` deletions."""

    file: FileReference
    deletion_count: int


class ModelRecord(msgspec.Struct, frozen=True, array_like=True):
    """`file` is None if the model has yet to be built, and has no holders if every copy is lost."""

    rows: RowRange
    kind: ModelKind
    file: FileReference | None
    plan: FileReference | None = None  # The plan file under which `file` decodes. None if `file` is self-contained.
    format_version: int = MODEL_FORMAT_VERSION
    key_sketch: bytes = b""  # See `key_limit`.
    time_limits: tuple[int, int] | None = None  # Inclusive limits of the time column's stored values, if known.
    max_row_bytes: float | None = None  # The bytes per row that the model budget allowed when `file` was built.
    base: SubtractionBase | None = None  # Only in a successor, since the shards purge the rows of served deletions.
    plan_fit: PlanFit = PlanFit.UNKNOWN  # Cluster version 3 ignores it.

    @property
    def is_atypical(self) -> bool:
        return self.plan_fit in (PlanFit.ATYPICAL, PlanFit.DEGRADED)

    @property
    def needs_rebuild(self) -> bool:
        return self.file is None or not self.file.holders or (self.plan is not None and not self.plan.holders)

    @property
    def size_bytes(self) -> int:
        return self.file.size_bytes if self.file else 0

    def list_files(self) -> list[FileReference]:
        return [file for file in (self.file, self.plan, self.base and self.base.file) if file]


class PlanRecord(msgspec.Struct, frozen=True):
    file: FileReference
    tick: int  # The end of the rows that the plan was made from.
    row_count: int  # Of the table at the time.
    column_count: int
    window_row_count: int  # A window closes at this size.
    max_window_row_count: int
    deletion_count: int = 0  # The plan's dictionaries can have the values of later deletions.
    is_expired: bool = False  # The event times, sizes or texts of a window have left what the plan expects.
    max_row_bytes: float | None = None  # As in `ModelRecord`.
    message_version: int = 0  # The active `Formats.messages` at the time. Cluster version 3 does not record it.


class JobRecord(msgspec.Struct, frozen=True, array_like=True):
    """A running training job. Its merger continues it during a failover, and the next controller resumes it."""

    job_id: str
    node_id: str
    kind: int  # A JobKind.
    rows: RowRange
    output_kind: ModelKind
    plan: FileReference | None


class Coarsening(msgspec.Struct, frozen=True):
    omitted_columns: tuple[str, ...]  # The group columns that the table's models treat as ordinary columns.
    max_key_count: int  # The limit of one table at the time.
    omitted_keys_per_row: float = 0.0  # Positive if the cause was the model budget, and not that limit.


class AppliedDeletions(msgspec.Struct, frozen=True):
    count: int = 0  # The first so many DELETE and TRUNCATE statements of the table.
    tombstone_tick: int = 0  # See `TableSchema.tombstone_tick`.
    effective_tick: int = 0  # The first watermark that omits their rows.


class Expiry(msgspec.Struct, frozen=True, array_like=True):
    effective_tick: int  # The first watermark that omits the expired rows.
    previous_retained_tick: int
    is_known: bool = True  # False: it stands for all the expiries of a lost manifest. Cluster version 3 ignores it.

    def is_in_grace_period(self, tick: int) -> bool:
        return self.is_known and tick - self.effective_tick < GRACE_PERIOD_S * 1e6


class ControlRecord(msgspec.Struct, frozen=True, array_like=True):
    control: Control
    # Only these users' queries read a measure, or its narrow intervals would confirm a guess of its literals.
    owner_ids: frozenset[str]  # See gateway.users.derive_owner_id. A name can pass to another person.
    used_tick: int


class TableView(msgspec.Struct, frozen=True, omit_defaults=True):
    models: tuple[ModelRecord, ...] = ()  # In tick order. Each row after `retained_tick` is in exactly one.
    upcoming_models: tuple[ModelRecord, ...] = ()  # Gateways prefetch these before they replace a run of `models`.
    plan: PlanRecord | None = None  # For new rows.
    settled_plan: PlanRecord | None = None  # For OPTIMIZE TABLE and rebuilds, of the rows through its tick.
    retained_tick: int = 0
    expiries: tuple[Expiry, ...] = ()  # In tick order: those in their grace period, and the one before them.
    optimized_tick: int = 0  # OPTIMIZE TABLE has finished for the rows through this tick.
    coarsening: Coarsening | None = None
    is_behind: bool = False  # A delta is still being built, so gateways refuse inserts.
    has_overdue_rows: bool = False  # A returned shard has expired rows, or a rebuild has lost the age of rows.
    training_error: str | None = None  # Of a job that keeps failing.
    # The options under which `models` were built. If `group_columns` is None, they are those of the catalog.
    group_columns: tuple[str, ...] | None = None
    retention_us: int | None = None
    deletions: AppliedDeletions = AppliedDeletions()
    jobs: tuple[JobRecord, ...] = ()  # Their results are valid only for this view's definition and rows.
    successor: "TableView | None" = None  # Replaces this view once its models are built. See `table_updater`.
    generated_columns: tuple[str, ...] = ()  # Those that all `models` have. It counts as one of the options above.
    learned_controls: tuple[ControlRecord, ...] = ()  # Likewise.
    # Of a replaced table whose shards are still looking up keys: `models` lack its rows after this cut.
    uncounted_start: Cut | None = None

    def list_controls(self) -> tuple[Control, ...]:
        return tuple([each.control for each in self.learned_controls])

    @property
    def rebuilding_row_count(self) -> int:
        return sum(model.rows.row_count for model in self.models if model.needs_rebuild)

    @property
    def row_count(self) -> int:
        return sum(model.rows.row_count for model in self.models)

    def get_plan_file(self) -> FileReference | None:
        """Return the plan for new rows, unless it is lost."""
        return self.plan.file if self.plan and self.plan.file.holders else None

    def measure_backlog(self, overdue_tick: int) -> int:
        """Return the bytes of the deltas, or 0 if all start after `overdue_tick`, or they fit into two windows."""
        deltas = [record for record in self.models if record.kind is ModelKind.DELTA]
        is_overdue = any(record.rows.start.tick <= overdue_tick for record in deltas)
        has_excess = not self.plan or sum(each.rows.row_count for each in deltas) > 2 * self.plan.window_row_count
        return sum(record.size_bytes for record in deltas) if is_overdue and has_excess else 0

    def set_uncounted_start(self, cut: Cut | None) -> "TableView":
        if cut is None and self.uncounted_start is None:
            return self
        return msgspec.structs.replace(self, uncounted_start=cut, is_behind=self.is_behind or cut is not None)

    def list_versions(self) -> "tuple[TableView, ...]":
        return (self, self.successor) if self.successor else (self,)

    def iterate_files(self) -> Iterator[FileReference]:
        for version in self.list_versions():
            yield from (plan.file for plan in (version.plan, version.settled_plan) if plan)
            yield from (job.plan for job in version.jobs if job.plan)
            for model in version.models + version.upcoming_models:
                yield from model.list_files()

    def get_model_schema(self, schema: TableSchema) -> TableSchema:
        """Return the schema with which the view's models are built and queried, and its rows are read."""
        names = schema.group_columns if self.group_columns is None else self.group_columns
        if self.coarsening is not None:
            names = tuple(name for name in names if name not in self.coarsening.omitted_columns)
        modeled_names = schema.generated_columns if self.group_columns is None else self.generated_columns
        return msgspec.structs.replace(
            schema.replace_group_columns(names),
            unmodeled_columns=tuple(name for name in schema.generated_columns if name not in modeled_names),
            deletion_count=self.deletions.count,
            tombstone_tick=self.deletions.tombstone_tick,
        )

    def invalidate_models(self, is_invalid: Callable[[ModelRecord], bool]) -> "TableView":
        """Remove the files of the invalid models, so that they are rebuilt from rows."""
        return msgspec.structs.replace(
            self,
            models=tuple(
                ModelRecord(each.rows, each.kind, None, each.plan) if is_invalid(each) else each for each in self.models
            ),
            upcoming_models=tuple(model for model in self.upcoming_models if not is_invalid(model)),
            jobs=(),
        )

    def remove_plans(self) -> "TableView":
        """Remove every plan and model file, so that both are made again from rows."""
        models = tuple(ModelRecord(each.rows, each.kind, None) for each in self.models)
        return msgspec.structs.replace(self, models=models, upcoming_models=(), jobs=(), plan=None, settled_plan=None)

    def drop_obsolete_plans(self) -> "TableView":
        """Remove the plans that were made only from dropped rows, whose values their dictionaries have."""
        plans = {"plan": self.plan, "settled_plan": self.settled_plan}
        obsolete = {name: None for name, plan in plans.items() if plan and plan.tick <= self.retained_tick}
        return msgspec.structs.replace(self, **obsolete) if obsolete else self

    def refresh_plan(self, model: ModelRecord) -> ModelRecord:
        """Give the new `model` this view's reference to its plan, whose holders may have changed during its job."""
        if model.plan is None:
            return model
        plan = next((file for file in self.iterate_files() if file.digest == model.plan.digest), model.plan)
        return msgspec.structs.replace(model, plan=plan)

    def apply_upcoming_models(self) -> tuple[ModelRecord, ...]:
        """Return `models` as they will be once the gateways have prefetched `upcoming_models`."""
        return functools.reduce(TableView.replace_models, self.upcoming_models, self).models

    def replace_models(self, replacement: ModelRecord) -> "TableView":
        """Substitute `replacement` for the run of models with the same rows. Change nothing if there is no such run."""
        run = [model for model in self.models if replacement.rows.contains_range(model.rows)]
        if not run or join_ranges(run) != replacement.rows:
            return self
        index = self.models.index(run[0])
        return msgspec.structs.replace(
            self, models=(*self.models[:index], replacement, *self.models[index + len(run) :])
        )

    def replace_files(self, files: Mapping[str, FileReference]) -> "TableView":
        """Update the holders of the files whose digests are in `files`."""

        def update_references(record: RecordT) -> RecordT:
            changes: dict[str, Any] = {}
            for name in record.__struct_fields__:
                value = getattr(record, name)
                if isinstance(value, FileReference):
                    changes[name] = files.get(value.digest, value)
                elif isinstance(value, (SubtractionBase, PlanRecord, TableView)):
                    changes[name] = update_references(value)
                elif name in ("models", "upcoming_models", "jobs"):
                    changes[name] = tuple(map(update_references, value))
            return msgspec.structs.replace(record, **changes)

        return update_references(self)

    def drop_models(self, expiry_tick: int, cut: Cut) -> "TableView":
        """Drop the most models that together hold exactly the rows through some tick not after `expiry_tick`."""
        next_start_tick = cut.tick
        for index in reversed(range(len(self.models))):
            rows = self.models[index].rows
            # A shard that lagged at `rows.end` may have earlier rows in a later model.
            if rows.end.tick <= min(expiry_tick, max(rows.end.min_tick, next_start_tick)):
                return msgspec.structs.replace(self, models=self.models[index + 1 :], retained_tick=rows.end.tick)
            returned_ticks = [tick for key, tick in rows.start.lagging_ticks.items() if rows.spans_shard(key)]
            next_start_tick = min([next_start_tick, *returned_ticks])
        return self

    def drop_rows(self, tick: int) -> "TableView":
        """Drop exactly the rows through `tick`. A model that spans it loses its file, and needs `recount_rows`."""
        table = self.invalidate_models(lambda model: model.rows.oldest_tick < tick)
        models = []
        for model in table.models:
            if model.rows.oldest_tick >= tick:
                models.append(model)
            elif model.rows.end.tick > tick:
                rows = model.rows.trim_start(tick)
                start = rows.start if rows.start.tick >= tick else Cut(tick)
                models.append(ModelRecord(RowRange(start, rows.end, rows.row_count), model.kind, None, model.plan))
        return msgspec.structs.replace(table, models=tuple(models), retained_tick=tick, successor=None)

    def drop_lagging_rows(self, lag_tick: int, cut: Cut, step_us: int) -> "TableView":
        """Let the rows of lagging shards expire through `lag_tick`, although no model ends there."""
        is_due = lag_tick >= max(cut.min_tick, self.retained_tick) + step_us
        if is_due and all(model.rows.oldest_tick >= lag_tick for model in self.models):
            return msgspec.structs.replace(self, retained_tick=lag_tick)
        return self

    def has_late_rows(self) -> bool:
        """Return whether a returned shard may have rows in a model that are older than its start. See `alignment`."""
        ranges = (model.rows for model in self.models if model.rows.start.lagging_ticks)
        return any(max(rows.oldest_tick, self.retained_tick) < rows.start.tick for rows in ranges)

    def find_overdue_tick(self, expiry_tick: int, lag_tick: int, step_us: int) -> int:
        """Return the last tick with expired rows that `drop_models` had to keep, or 0.

        That is the end of a model, or a tick of an outage whose rows make a model span over `step_us`.
        """
        ticks = [model.rows.end.tick for model in self.models if model.rows.end.tick <= expiry_tick]
        for rows in (model.rows for model in self.models if model.rows.start.lagging_ticks):
            oldest_tick = max(rows.oldest_tick, self.retained_tick)
            if oldest_tick < rows.start.tick <= expiry_tick and rows.end.tick - oldest_tick > step_us:
                ticks.append(rows.start.tick)
            if oldest_tick + step_us <= lag_tick < rows.start.tick:
                ticks.append(lag_tick)
        return max(filter(self.can_retain_from, ticks), default=0)

    def can_retain_from(self, tick: int) -> bool:
        """Return whether `tick` is after `retained_tick`, and divides only the rows of shards that had lagged."""
        return tick > self.retained_tick and not any(
            each.rows.start.tick < tick < each.rows.end.tick for each in self.models
        )

    def record_expiry(self, previous: "TableView", tick: int) -> "TableView":
        """Return this view, which replaces `previous` at `tick`, with the expiries through `tick`."""
        expiries = previous.expiries
        if self.retained_tick != previous.retained_tick:
            recent_count = sum(each.is_in_grace_period(tick) for each in expiries)
            expiries = (*expiries[-recent_count - 1 :], Expiry(tick, previous.retained_tick))
        return msgspec.structs.replace(self, expiries=expiries)


class ViewManifest(msgspec.Struct, frozen=True):
    """It omits the watermark, so a tick without new rows reuses the previous manifest file."""

    tables: dict[str, TableView] = {}  # By table id. A table that is absent has no rows.
    shard_ids: tuple[int, ...] = ()
    lagging_shards: dict[int, int | None] = {}  # None: no row of that shard is covered.
    shard_generations: dict[int, int] = {}  # The nonzero `EpochRecord.generation`s that the row counts reflect.

    def iterate_files(self) -> Iterator[FileReference]:
        for table in self.tables.values():
            yield from table.iterate_files()

    def refuses_inserts(self, table_id: str) -> bool:
        tables = filter(None, map(self.tables.get, (table_id, get_replaced_table_id(table_id))))
        return any(version.is_behind for table in tables for version in table.list_versions())

    def get_cut(self, tick: int) -> Cut:
        return Cut(tick, {shard_id: covered or 0 for shard_id, covered in self.lagging_shards.items()})


class ViewRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    tick: int  # The watermark. It increases with every publication.
    manifest: FileReference
    witness_ids: tuple[str, ...] = ()  # Of nodes; see coordinator/witnesses.py.
    catalog_revision: int = 0  # Of CATALOG_VERSION_KEY, when these nodes became the witnesses.
    needs_announcement: bool = False  # A witness must know that it is published before a gateway serves it.


def join_ranges(models: Sequence[ModelRecord]) -> RowRange:
    return RowRange(models[0].rows.start, models[-1].rows.end, sum(model.rows.row_count for model in models))


ViewT = TypeVar("ViewT", ViewManifest, ViewRecord)


def encode_view(value: ViewManifest | ViewRecord) -> bytes:
    return bytes([get_active_formats().view]) + msgspec.msgpack.encode(value)


def decode_view(content: Buffer, value_type: type[ViewT]) -> ViewT:
    if not 1 <= content[0] <= (max_version := LATEST_FORMATS.view):
        raise DraftmarkError(
            ErrorCode.UNSUPPORTED, f"{value_type.__name__} has format version {content[0]}, expected {max_version}"
        )
    if value_type is ViewManifest and content[0] < 3:
        return msgspec.convert(_remove_model_files(msgspec.msgpack.decode(content[1:])), value_type)
    return msgspec.msgpack.decode(content[1:], type=value_type)


def _remove_model_files(manifest: dict[str, Any]) -> dict[str, Any]:
    """Formats 1 and 2 have other fields in their records of models and jobs, and list only files of older formats."""
    for table in manifest.get("tables", {}).values():
        models = [[rows, kind, None] for rows, kind, *_ in table.get("models", ())]
        table.update(models=models, upcoming_models=(), jobs=(), successor=None)
    return manifest


def decode_manifest(content: Buffer) -> ViewManifest:
    """Return the manifest without the files of another model format, for which this version has no reader."""
    manifest = decode_view(content, ViewManifest)
    for table_id, table in manifest.tables.items():
        if any(any(map(_has_other_format, each.models + each.upcoming_models)) for each in table.list_versions()):
            manifest.tables[table_id] = msgspec.structs.replace(table.remove_plans(), successor=None)
    return manifest


def _has_other_format(model: ModelRecord) -> bool:
    return model.file is not None and model.format_version != MODEL_FORMAT_VERSION
