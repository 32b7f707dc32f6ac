"""The models and the watermark with which a gateway answers one query."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Literal, NamedTuple

from draftmark.catalog.replaced_rows import derive_replaced_schema, get_replaced_table_id
from draftmark.catalog.schema import TableSchema
from draftmark.controller.folding import get_obsolete_tick
from draftmark.controller.health import TrainingState, assess_training
from draftmark.controller.view import AppliedDeletions, ControlRecord, Expiry, ModelKind, TableView, ViewManifest
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.gateway.keyed_estimates import KeyedModelSet, create_copy_conditions
from draftmark.gateway.runs.run_files import Run
from draftmark.model.estimation.model_set import ModelSet
from draftmark.model.estimation.table_view import MergedDictionary
from draftmark.model.fitting.learned_controls import LearnedMeasure, copy_learned_columns, list_measures
from draftmark.scan.predicates import list_column_conjuncts
from draftmark.sql.aggregation import And, Predicate, RangeCondition
from draftmark.storage.pruning import can_match

_EMPTY_TABLE = TableView()


class TableStatistics(NamedTuple):
    row_count: int
    model_bytes: int
    point_bytes: int
    window_count: int
    delta_count: int
    rebuilding_row_count: int
    retraining_row_count: int
    unmodeled_group_columns: tuple[str, ...]
    learned_measure_count: int
    learned_set_count: int
    training_state: TrainingState
    training_problem: str | None


class _Contents(NamedTuple):
    runs: Sequence[Run]
    dictionaries: Mapping[str, MergedDictionary]
    schema: TableSchema | None = None
    model_set: ModelSet | None = None

    def bind_schema(self, schema: TableSchema) -> "_Contents":
        fitted = copy_learned_columns(schema, self.runs[0].stored.schema) if self.runs else schema
        model_set = ModelSet(fitted, [run.stored for run in self.runs], self.dictionaries)
        return self._replace(schema=schema, model_set=model_set)


class TableModels:
    """The runs of one table. Successive views share this object while its files stay the same."""

    def __init__(
        self,
        digests: tuple[str | None, ...],
        runs: Sequence[Run],
        dictionaries: Mapping[str, MergedDictionary] | None = None,
    ) -> None:
        self.digests = digests  # For each of the view's models. None means that `runs` lack its rows.
        self._contents = _Contents(runs, dictionaries or {})
        self._keyed_set: KeyedModelSet | None = None

    @property
    def runs(self) -> Sequence[Run]:
        return self._contents.runs

    def has_model_set(self, schema: TableSchema) -> bool:
        return self._contents.schema == schema

    def get_model_set(self, schema: TableSchema) -> ModelSet:
        """Return the cached set. Loading a view builds it in advance, so a query does so only after ALTER TABLE."""
        if (contents := self._contents).schema != schema:
            self._contents = contents = contents.bind_schema(schema)
        assert contents.model_set is not None
        return contents.model_set

    def subtract_models(self, stored: ModelSet, replaced: ModelSet, conditions: tuple[RangeCondition, ...]) -> ModelSet:
        """Return the same object for the same arguments, since cached results refer to it."""
        if self._keyed_set is None or self._keyed_set.parts != (stored, replaced, conditions):
            self._keyed_set = KeyedModelSet(stored, replaced, conditions)
        return self._keyed_set

    def replace_runs(self, runs: Sequence[Run], dictionaries: Mapping[str, MergedDictionary]) -> None:
        """`runs` have the same rows."""
        contents, schema = _Contents(runs, dictionaries), self._contents.schema
        self._contents = contents.bind_schema(schema) if schema else contents
        self._keyed_set = None


@dataclass(eq=False)
class LoadedManifest:
    digest: str
    manifest: ViewManifest
    tables: dict[str, TableModels] = field(default_factory=dict)  # By table id, once all of a table's files are open.
    partial_tables: dict[str, TableModels] = field(default_factory=dict)  # They lack rows with known `time_limits`.
    loading_table_ids: set[str] = field(default_factory=set)
    failed_table_ids: set[str] = field(default_factory=set)  # They lack a file that this process has failed to load.
    is_released: bool = False  # A later view has replaced it.
    # Each query needs these several times. By table id.
    model_schemas: dict[str, tuple[TableSchema, TableSchema]] = field(default_factory=dict)  # After the input.
    row_counts: dict[str, int] = field(default_factory=dict)

    def get_table(self, table_id: str) -> TableModels | None:
        return self.tables.get(table_id) or self.partial_tables.get(table_id)

    def set_table(self, table_id: str, table: TableModels) -> None:
        (self.tables if all(table.digests) else self.partial_tables)[table_id] = table


@dataclass(frozen=True)
class ServedView:
    tick: int
    status: Literal["complete", "stale", "partial"]
    _loaded: LoadedManifest

    @property
    def manifest(self) -> ViewManifest:
        return self._loaded.manifest

    @property
    def lagging_shards(self) -> dict[int, int | None]:
        return self._loaded.manifest.lagging_shards

    @property
    def shard_ids(self) -> tuple[int, ...]:
        return self._loaded.manifest.shard_ids

    def has_table(self, schema: TableSchema) -> bool:
        """False means that the table has never had a row, or that it was dropped."""
        return schema.table_id in self._loaded.manifest.tables

    def has_models(self, schema: TableSchema) -> bool:
        return not self.lacks_models(schema.table_id) and not self._may_count_dropped_rows(schema)

    def label_table(self, table_id: str) -> "ServedView":
        """Return this view with the status of the answers about one table."""
        is_overdue = self._loaded.manifest.tables.get(table_id, _EMPTY_TABLE).has_overdue_rows
        return replace(self, status="stale") if is_overdue and self.status == "complete" else self

    def lacks_models(self, table_id: str) -> bool:
        return self._lacks_own_models(table_id) or self._lacks_own_models(get_replaced_table_id(table_id))

    def _lacks_own_models(self, table_id: str) -> bool:
        view = self._loaded.manifest.tables.get(table_id)
        return view is not None and (table_id not in self._loaded.tables or view.uncounted_start is not None)

    def has_missing_models(self, table_id: str) -> bool:
        """Return whether the table lacks a model that has failed to load or needs a rebuild, and is not only late."""
        loaded = self._loaded
        return any(
            each in loaded.failed_table_ids or (view.rebuilding_row_count and not view.is_behind)
            for each in (table_id, get_replaced_table_id(table_id))
            if (view := loaded.manifest.tables.get(each)) and each not in loaded.tables
        )

    def is_loading(self, table_id: str) -> bool:
        return not self._loaded.loading_table_ids.isdisjoint((table_id, get_replaced_table_id(table_id)))

    def is_behind(self, table_id: str) -> bool:
        return (
            self._loaded.manifest.tables.get(table_id, _EMPTY_TABLE).is_behind
            or self._get_replaced_view(table_id).is_behind
        )

    def check_backlog(self, schema: TableSchema) -> None:
        """Raise OVERLOADED if the table receives rows faster than the cluster can model them."""
        if self._loaded.manifest.refuses_inserts(schema.table_id):
            message = f'the models of table "{schema.name}" are behind its inserts; retry the batch'
            raise DraftmarkError(ErrorCode.OVERLOADED, message)

    def get_model_set(self, schema: TableSchema, predicate: Predicate = And()) -> ModelSet:  # noqa: B008
        """While some models are rebuilt, the others answer if `predicate` excludes the event times of those."""
        table = self._get_table_models(schema, predicate)
        model_set = table.get_model_set(self.get_model_schema(schema))
        if schema.primary_key is None:
            return model_set
        view, replaced_view = self._get_table_view(schema), self._get_replaced_view(schema.table_id)
        if replaced_view.retained_tick > get_obsolete_tick(view):
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f'the models of table "{schema.name}" are being rebuilt')
        if replaced_view.uncounted_start is not None:
            message = f'the shards are still looking up the primary keys of table "{schema.name}"; retry'
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        if not replaced_view.models:
            return model_set
        replaced = derive_replaced_schema(schema)
        replaced_set = self._get_table_models(replaced, predicate).get_model_set(self.get_model_schema(replaced))
        return table.subtract_models(model_set, replaced_set, create_copy_conditions(view, replaced_view))

    def _get_table_models(self, schema: TableSchema, predicate: Predicate) -> TableModels:
        if self._lacks_own_models(schema.table_id) and not self._excludes_missing_rows(schema, predicate):
            activity = "loaded" if self.is_loading(schema.table_id) else "rebuilt from its rows"
            message = f'a model of table "{schema.name}" is being {activity}; retry, or use mode "exact"'
            raise DraftmarkError(ErrorCode.UNAVAILABLE, message)
        if self._may_count_dropped_rows(schema):
            raise DraftmarkError(
                ErrorCode.UNAVAILABLE,
                f'the models of table "{schema.name}" may count rows that were removed before the rebuild of the '
                "coordinator; retry once every shard has returned, or run recover-shard for those that cannot",
            )
        table = self._loaded.get_table(schema.table_id)
        if table is None:
            table = self._loaded.tables[schema.table_id] = TableModels((), [])
        return table

    def get_model_schema(self, schema: TableSchema) -> TableSchema:
        schemas = self._loaded.model_schemas.get(schema.table_id)
        if schemas is None or (schemas[0] is not schema and schemas[1] is not schema):  # Queries pass both.
            schemas = schema, self._get_table_view(schema).get_model_schema(schema)
            self._loaded.model_schemas[schema.table_id] = schemas
        return schemas[1]

    def get_learned_controls(self, schema: TableSchema) -> tuple[ControlRecord, ...]:
        return self._get_table_view(schema).learned_controls

    def list_learned_measures(self, schema: TableSchema, owner_id: str) -> tuple[LearnedMeasure, ...]:
        """Return those that the queries of one user may read."""
        if not (records := self._get_table_view(schema).learned_controls):
            return ()
        return list_measures([each.control for each in records if owner_id in each.owner_ids])

    def is_settled(self, schema: TableSchema) -> bool:
        return all(record.kind is ModelKind.SETTLED for record in self._get_table_view(schema).models)

    def is_limited_by_budget(self, schema: TableSchema) -> bool:
        view, table = self._get_table_view(schema), self._loaded.get_table(schema.table_id)
        is_reduced = table is not None and any(run.info.is_reduced for run in table.runs)
        return is_reduced or any(record.max_row_bytes for record in view.models)

    def get_deletions(self, schema: TableSchema) -> AppliedDeletions:
        return self._get_table_view(schema).deletions

    def count_rows(self, schema: TableSchema) -> int:
        if (row_count := self._loaded.row_counts.get(schema.table_id)) is None:
            row_count = sum([record.rows.row_count for record in self._get_table_view(schema).models])
            self._loaded.row_counts[schema.table_id] = row_count
        return row_count

    def count_live_rows(self, schema: TableSchema) -> int:
        """Omit replaced rows. The result is too low while the models have copies of rows that they omit."""
        row_count = self.count_rows(schema)
        return (
            max(row_count - self._get_replaced_view(schema.table_id).row_count, 0) if schema.primary_key else row_count
        )

    def measure_backlog(self, schema: TableSchema, min_age_us: int) -> int:
        """Return the bytes of the table's deltas, or 0 if all of their rows are newer than `min_age_us`."""
        return self._get_table_view(schema).measure_backlog(self.tick - min_age_us)

    def measure_loaded_bytes(self) -> int:
        return sum(run.info.size_bytes for table in self._loaded.tables.values() for run in table.runs)

    def get_table_statistics(self, schema: TableSchema) -> TableStatistics:
        view = self._get_table_view(schema)
        records, (training_state, training_problem) = view.models, assess_training(view)
        if training_problem is None:
            training_state, training_problem = assess_training(self._get_replaced_view(schema.table_id))
        if training_state in ("ok", "coarsened", "retraining") and self.has_missing_models(schema.table_id):
            training_state = "rebuilding"
            training_problem = "this gateway has failed to load a model, which is retried and then rebuilt from rows"
        table = self._loaded.tables.get(schema.table_id)
        delta_count = sum(record.kind is ModelKind.DELTA for record in records)
        model_bytes = sum(record.size_bytes for record in records)
        omitted_names = view.coarsening.omitted_columns if view.coarsening else ()
        measure_count = len(list_measures(view.list_controls()))
        return TableStatistics(
            row_count=self.count_live_rows(schema),
            model_bytes=model_bytes,
            point_bytes=min(sum(run.info.point_bytes for run in table.runs), model_bytes) if table else 0,
            window_count=len(records) - delta_count,
            delta_count=delta_count,
            rebuilding_row_count=view.rebuilding_row_count,
            retraining_row_count=view.successor.rebuilding_row_count if view.successor else 0,
            unmodeled_group_columns=tuple(each.public_name for each in schema.columns if each.name in omitted_names),
            learned_measure_count=measure_count,
            learned_set_count=len(view.learned_controls) - measure_count,
            training_state=training_state,
            training_problem=training_problem,
        )

    def get_last_write_tick(self, schema: TableSchema) -> int:
        """Return a tick at or after that of the table's newest row, or 0 if it has no rows."""
        return max((record.rows.end.tick for record in self._get_table_view(schema).models), default=0)

    def has_equal_rows(self, other: "ServedView", schema: TableSchema) -> bool:
        """Return True only if a scan of the table reads the same rows at the watermarks of both views."""
        manifests = self._loaded.manifest, other._loaded.manifest
        return (
            not (self.lagging_shards or other.lagging_shards or self.is_behind(schema.table_id))
            and (self.shard_ids, manifests[0].shard_generations) == (other.shard_ids, manifests[1].shard_generations)
            and self._get_table_view(schema) == other._get_table_view(schema)
        )

    def get_retained_tick(self, schema: TableSchema) -> int:
        """Return the tick through which retention has dropped the table's rows, or 0."""
        return self._get_table_view(schema).retained_tick

    def find_next_expiry(self, schema: TableSchema, tick: int) -> Expiry | None:
        """Return the table's first expiry after `tick`, or a later one if both are past their grace period."""
        return next((each for each in self._get_table_view(schema).expiries if each.effective_tick > tick), None)

    def is_optimized(self, schema: TableSchema, tick: int) -> bool:
        table = self._loaded.manifest.tables.get(schema.table_id)
        if table is None:
            return self._loaded.manifest.get_cut(self.tick).min_tick >= tick
        return table.optimized_tick >= tick and table.successor is None and not self.is_loading(schema.table_id)

    def _excludes_missing_rows(self, schema: TableSchema, predicate: Predicate) -> bool:
        if (table := self._loaded.partial_tables.get(schema.table_id)) is None or schema.time_column is None:
            return False
        time_range = And(tuple(list_column_conjuncts(predicate, schema.time_column)))
        return all(
            digest or not can_match(time_range, {schema.time_column: record.time_limits}.get)
            for digest, record in zip(table.digests, self._get_table_view(schema).models, strict=True)
        )

    def _may_count_dropped_rows(self, schema: TableSchema) -> bool:
        dropped_tick = schema.dropped_tick
        return schema.may_be_outdated or (dropped_tick > 0 and self.get_retained_tick(schema) < dropped_tick)

    def _get_replaced_view(self, table_id: str) -> TableView:
        return self._loaded.manifest.tables.get(get_replaced_table_id(table_id), _EMPTY_TABLE)

    def _get_table_view(self, schema: TableSchema) -> TableView:
        return self._loaded.manifest.tables.get(schema.table_id, _EMPTY_TABLE)
