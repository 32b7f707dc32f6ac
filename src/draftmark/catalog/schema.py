"""Table definitions and the canonical Arrow representation of rows."""

from typing import Literal

import msgspec
import pyarrow as pa
from msgspec.structs import replace

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS, ColumnType
from draftmark.catalog.storage_types import ARROW_TYPES, StorageType
from draftmark.errors import DraftmarkError, ErrorCode

MAX_NAME_BYTES = 63
CREATING_NAME_PREFIX = "creating_"
REPLACING_NAME_PREFIX = "replacing_"  # `load --replace` appends the id of its target, "_" and a random part.
RESTORING_NAME_PREFIX = "restoring_"
HIDDEN_NAME_PREFIX = "$"  # Of the columns that a primary key adds.
LEARNED_NAME_PREFIX = "\0"  # Of the columns that only models have. No SQL name can contain it.


class Column(msgspec.Struct, frozen=True):
    name: str  # In storage, models and plans. It never changes.
    type: ColumnType
    has_time_zone: bool = False  # Declared TIMESTAMPTZ. Only SQL semantics differ: both kinds are stored as UTC.
    precision: int = 0  # Of NUMERIC(precision, scale).
    scale: int = 0
    renamed_to: str | None = None
    is_dropped: bool = False
    expression: str | None = None  # Of a generated column: SQL with the public names of its inputs.

    @property
    def public_name(self) -> str:
        """The name in SQL and in inserted rows."""
        return self.renamed_to or self.name

    @property
    def storage_type(self) -> StorageType:
        return TYPE_DESCRIPTIONS[self.type].storage_type

    @property
    def arrow_type(self) -> pa.DataType:
        """The type of the column's decoded values."""
        if self.type is ColumnType.NUMERIC:
            return pa.decimal128(self.precision, self.scale)
        return pa.timestamp("us", "UTC") if self.has_time_zone else TYPE_DESCRIPTIONS[self.type].arrow_type

    @property
    def type_name(self) -> str:
        """The type as CREATE TABLE spells it."""
        if self.type is ColumnType.NUMERIC:
            return f"NUMERIC({self.precision}, {self.scale})"
        return "TIMESTAMPTZ" if self.has_time_zone else self.type.upper()


class TableOrigin(msgspec.Struct, frozen=True):
    """The backup from which a table was restored."""

    table_id: str
    tick: int
    key_namespace: str  # See the properties of TableSchema.
    key_mask: int
    restore_id: str = ""  # Owns the imported batch records that name no table. Empty if version 0.3.0 restored it.
    content_digest: str = ""  # Of the definition and the files in the backup at `tick`. Empty likewise.
    # Ascending (tick, ingest_tick): the rows that were restored through `tick` were first stored by `ingest_tick`.
    ingest_ticks: tuple[tuple[int, int], ...] = ()
    finished_tick: int = 0  # When the restore gave the table its name.
    tick_offset: int = 0  # Subtracted from the backup's ticks, if those were ahead of this cluster's.


class PrimaryKey(msgspec.Struct, frozen=True, omit_defaults=True):
    """See replaced_rows.py."""

    columns: tuple[str, ...]
    version_column: str | None = None
    replaced_tick: int = 0  # A read omits the rows that were replaced through it, or if 0, through `tombstone_tick`.
    applied_deletion_count: int = 0  # In a write, this and the next are those of a published view.
    retained_tick: int = 0
    is_resent: bool = False  # In a write, whether a recovery had lost its rows. Release 0.5.0 ignores it.

    def list_columns(self) -> list[str]:
        return [*self.columns, *filter(None, [self.version_column])]


class TableSchema(msgspec.Struct, frozen=True):
    """A table definition. Every field and method refers to a column by `Column.name`.

    `columns` only grows: rows stored earlier read as NULL in a new column, and a dropped column keeps its index.
    """

    name: str
    columns: tuple[Column, ...]
    table_id: str = ""  # Assigned at creation and never reused. Storage and models refer to tables by it.
    time_column: str | None = None
    group_columns: tuple[str, ...] = ()
    placement: Literal["key", "arrival", "primary_key"] = "arrival"
    retention_us: int | None = None
    fixed_placement_column: str | None = None  # Set when `group_columns` first changes; "" if there is none.
    truncated_tick: int = 0  # The idempotency keys of batches up to this tick no longer count.
    truncation_number: int = 0  # The `deletion_count` of the last TRUNCATE.
    # In the catalog, the number of committed DELETE and TRUNCATE statements. In a read of rows, those that it applies;
    # a replica has their tombstones once it has closed `tombstone_tick`.
    deletion_count: int = 0
    tombstone_tick: int = 0
    origin: TableOrigin | None = None
    may_be_outdated: bool = False  # See controller/reconciliation.py.
    dropped_tick: int = 0  # At the last reconciliation, the highest tick through which rows had expired.
    # Whether a version after 0.4.0 created the table: each piece then has its key, and each file its partition values.
    has_complete_keys: bool = False
    owner_id: str = ""  # See gateway.users.derive_owner_id. Empty if a version up to 0.4.0 created the table.
    # The generated columns that some models lack. Those models read them as NULL, so plans use their expressions.
    unmodeled_columns: tuple[str, ...] = ()
    primary_key: PrimaryKey | None = None
    first_tick: int = 0  # The watermark of its replacement or CREATE TABLE AS. No query reads it at an earlier one.
    # After `replace_with`, the id of the first table that it succeeds. Cluster version 3 drops it.
    lineage_id: str | msgspec.UnsetType = msgspec.UNSET

    def require_reconciled(self) -> None:
        """Call this before a new column index or deletion number is assigned."""
        if self.may_be_outdated:
            message = f'the rebuild of the coordinator may have lost changes to table "{self.name}"'
            raise DraftmarkError(ErrorCode.UNAVAILABLE, f"{message}; retry once every shard has returned")

    @property
    def key_namespace(self) -> str:
        """What idempotency keys are hashed with. A restored table keeps it, since a backup has only the hashes."""
        return self.origin.key_namespace if self.origin else self.table_id

    @property
    def key_mask(self) -> int:
        """XORed into those hashes, which separates the keys of a restored table from those of its source."""
        return self.origin.key_mask if self.origin else 0

    @property
    def tick_offset(self) -> int:
        """See `TableOrigin.tick_offset`."""
        return self.origin.tick_offset if self.origin else 0

    @property
    def is_restoring(self) -> bool:
        """Whether a restore has yet to finish the table, and give it its name."""
        return self.origin is not None and self.name == RESTORING_NAME_PREFIX + self.table_id

    @property
    def record_owner_ids(self) -> tuple[str, str]:
        """The owners of the records that can be of the table's permanent batches. See `compute_owner_tag`."""
        return self.table_id, self.origin.restore_id if self.origin else ""

    @property
    def ingest_ticks(self) -> tuple[tuple[int, int], ...]:
        """See `TableOrigin.ingest_ticks`."""
        return self.origin.ingest_ticks if self.origin else ()

    @property
    def placement_column(self) -> str | None:
        """The first group column at creation. Segments are sorted by it, and placement 'key' routes rows by it."""
        if self.fixed_placement_column is None:
            return next(iter(self.group_columns), None)
        return self.fixed_placement_column or None

    @property
    def required_columns(self) -> tuple[str, ...]:
        """Those that refuse NULL. A primary key includes the time column."""
        return self.primary_key.columns if self.primary_key else tuple(filter(None, [self.time_column]))

    @property
    def generated_columns(self) -> tuple[str, ...]:
        return tuple([column.name for column in self.columns if column.expression and not column.is_dropped])

    def replace_group_columns(self, names: tuple[str, ...]) -> "TableSchema":
        if names == self.group_columns:
            return self
        return replace(self, group_columns=names, fixed_placement_column=self.placement_column or "")

    def get_column(self, name: str) -> Column:
        for column in self.columns:
            if column.name == name:
                return column
        raise DraftmarkError(ErrorCode.UNKNOWN_COLUMN, f'column "{name}" does not exist in table "{self.name}"')

    def _is_public(self) -> bool:
        return not any(column.renamed_to or column.is_dropped for column in self.columns)

    def to_public(self) -> "TableSchema":
        """Return the definition that clients see: with public names, and without dropped columns."""
        if self._is_public():
            return self
        columns = [column for column in self.columns if not column.is_dropped]
        names, key = {column.name: column.public_name for column in columns}, self.primary_key
        return replace(
            self,
            columns=tuple(replace(column, name=column.public_name, renamed_to=None) for column in columns),
            time_column=self.time_column and names[self.time_column],
            group_columns=tuple(names[name] for name in self.group_columns),
            fixed_placement_column=self.fixed_placement_column and names.get(self.fixed_placement_column, ""),
            primary_key=key
            and PrimaryKey(
                tuple(names[name] for name in key.columns), key.version_column and names[key.version_column]
            ),
        )

    def list_retry_schemas(self) -> list["TableSchema"]:
        """Return this schema with its dropped columns, also as it was before each time that a name was used again."""
        first_indices = {each.public_name: index for index, each in reversed(list(enumerate(self.columns)))}
        reuse_indices = [index for index, each in enumerate(self.columns) if index > first_indices[each.public_name]]
        schemas = (self.restore_columns(count) for count in (len(self.columns), *reversed(reuse_indices)))
        return [schema for schema in schemas if schema != self]

    @property
    def min_column_count(self) -> int:
        """The fewest first columns that include the time column, the placement column and the primary key."""
        names = (
            self.time_column,
            self.placement_column,
            *(self.primary_key.list_columns() if self.primary_key else ()),
        )
        return max((index + 1 for index, each in enumerate(self.columns) if each.name in names), default=1)

    def restore_columns(self, column_count: int) -> "TableSchema":
        """Keep the first `column_count` columns, and make the newest of each name public even if it was dropped."""
        columns = self.columns[: max(column_count, self.min_column_count)]
        ordered = sorted(columns, key=lambda each: not each.is_dropped)
        names = set({column.public_name: column.name for column in ordered}.values())
        names = {name for name in names if not (self.primary_key and name.startswith(HIDDEN_NAME_PREFIX))}
        schema = replace(self, columns=tuple(replace(each, is_dropped=each.name not in names) for each in columns))
        return schema.replace_group_columns(tuple(name for name in self.group_columns if name in names))

    def expose_stored_names(self) -> "TableSchema":
        """Make every column public under `Column.name`, which no ALTER TABLE changes."""
        return replace(self, columns=tuple(replace(each, renamed_to=None, is_dropped=False) for each in self.columns))

    def convert_public_rows(self, rows: pa.Table) -> pa.Table:
        """Return `rows`, which have the columns of `to_public()`, with the columns of this schema."""
        if self._is_public():
            return rows
        arrays = {
            column.name: pa.nulls(rows.num_rows, ARROW_TYPES[column.storage_type])
            if column.is_dropped
            else rows[column.public_name]
            for column in self.columns
        }
        return pa.table(arrays)

    def translate_error(self, error: DraftmarkError) -> DraftmarkError:
        """Return an error of a model or a scan with the public name of the column that it names."""
        for column in self.columns:
            if column.renamed_to and (phrase := f'column "{column.name}"') in error.message:
                return DraftmarkError(error.code, error.message.replace(phrase, f'column "{column.renamed_to}"'))
        return error

    def to_arrow(self) -> pa.Schema:
        return pa.schema([(column.name, ARROW_TYPES[column.storage_type]) for column in self.columns])

    @property
    def raw_row_bytes(self) -> int:
        columns = [column for column in self.columns if not column.name.startswith(LEARNED_NAME_PREFIX)]
        return sum(4 if column.storage_type is StorageType.TEXT else 8 for column in columns)
