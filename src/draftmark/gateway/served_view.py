"""The models and the watermark with which a gateway answers one query."""

from dataclasses import dataclass
from typing import Literal, NamedTuple

from draftmark.controller.view import Manifest, ModelKind, TableView
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.model.base_model import Model
from draftmark.model.model_set import ModelSet
from draftmark.schema import TableSchema

_EMPTY_TABLE = TableView()


class TableStatistics(NamedTuple):
    row_count: int
    model_bytes: int
    point_bytes: int
    window_count: int
    delta_count: int


class TableModels:
    """The opened models of one table. Successive views share this object while its files stay the same."""

    def __init__(self, digests: tuple[str, ...], models: list[Model]) -> None:
        self.digests = digests
        self.models = models
        self._latest: tuple[TableSchema, ModelSet] | None = None

    def has_model_set(self, schema: TableSchema) -> bool:
        return self._latest is not None and self._latest[0] == schema

    def get_model_set(self, schema: TableSchema) -> ModelSet:
        """Return the cached set. Loading a view builds it in advance, so a query does so only after ADD COLUMN."""
        latest = self._latest
        if latest is None or latest[0] != schema:
            self._latest = latest = (schema, ModelSet(schema, self.models))
        return latest[1]


@dataclass(frozen=True)
class LoadedManifest:
    digest: str
    manifest: Manifest
    tables: dict[str, TableModels]  # By table id. A table of the manifest is absent if one of its files is.

    @property
    def has_all_tables(self) -> bool:
        return self.manifest.tables.keys() <= self.tables.keys()


@dataclass(frozen=True)
class ServedView:
    tick: int
    status: Literal["complete", "stale", "partial"]
    _loaded: LoadedManifest

    @property
    def lagging_shards(self) -> dict[int, int | None]:
        return self._loaded.manifest.lagging_shards

    @property
    def shard_ids(self) -> tuple[int, ...]:
        return self._loaded.manifest.shard_ids

    def get_model_set(self, schema: TableSchema) -> ModelSet:
        table = self._loaded.tables.get(schema.table_id)
        if table is None:
            if schema.table_id in self._loaded.manifest.tables:
                raise DraftmarkError(
                    ErrorCode.UNAVAILABLE,
                    f'a model of table "{schema.name}" is being rebuilt from its rows; retry, or use mode "exact"',
                )
            table = self._loaded.tables[schema.table_id] = TableModels((), [])
        return table.get_model_set(schema)

    def count_rows(self, schema: TableSchema) -> int:
        return sum([record.rows.row_count for record in self._get_table_view(schema).models])

    def get_table_statistics(self, schema: TableSchema) -> TableStatistics:
        records = self._get_table_view(schema).models
        table = self._loaded.tables.get(schema.table_id)
        delta_count = sum(record.kind is ModelKind.DELTA for record in records)
        return TableStatistics(
            row_count=self.count_rows(schema),
            model_bytes=sum(record.file.size_bytes for record in records if record.file),
            point_bytes=sum(model.point_bytes for model in table.models) if table else 0,
            window_count=len(records) - delta_count,
            delta_count=delta_count,
        )

    def get_retained_tick(self, schema: TableSchema) -> int:
        """Return the tick through which retention has dropped the table's rows, or 0."""
        return self._get_table_view(schema).retained_tick

    def is_optimized(self, schema: TableSchema, tick: int) -> bool:
        table = self._loaded.manifest.tables.get(schema.table_id)
        if table is None:
            return self._loaded.manifest.get_cut(self.tick).min_tick >= tick
        return table.optimized_tick >= tick

    def _get_table_view(self, schema: TableSchema) -> TableView:
        return self._loaded.manifest.tables.get(schema.table_id, _EMPTY_TABLE)
