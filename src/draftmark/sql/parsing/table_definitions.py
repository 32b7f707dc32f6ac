"""The effects of CREATE TABLE and ALTER TABLE on a table definition."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS, ColumnType
from draftmark.catalog.replaced_rows import HIDDEN_COLUMNS
from draftmark.catalog.schema import HIDDEN_NAME_PREFIX, Column, PrimaryKey, TableSchema
from draftmark.catalog.storage_types import StorageType
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.binding.literals import parse_duration
from draftmark.sql.expressions import build_invalid_error
from draftmark.sql.generated_columns import bind_generated_columns, rename_input
from draftmark.sql.parsing.statements import (
    AddColumn,
    AlterTable,
    DropColumn,
    RenameColumn,
    RenameTable,
    SetTableOptions,
)
from draftmark.sql.parsing.tokens import check_limit, fold_identifier
from draftmark.sql.time_zones import DAY_US

MAX_COLUMN_COUNT = 256  # As in PostgreSQL, dropped columns count.
MAX_GROUP_COLUMN_COUNT = 4


def append_column(schema: TableSchema, column: Column) -> TableSchema:
    schema.require_reconciled()
    _check_unused_name(schema, column.name)
    check_limit(f'the column count of table "{schema.name}"', len(schema.columns) + 1, MAX_COLUMN_COUNT)
    while any(existing.name == column.name for existing in schema.columns):
        column = replace(column, name=f"{column.name}#{len(schema.columns)}", renamed_to=column.public_name)
    return replace(schema, columns=(*schema.columns, column))


def apply_create_options(schema: TableSchema, options: Mapping[str, str], key_names: Sequence[str] = ()) -> TableSchema:
    time_column = None
    if "time_column" in options:
        time_column = _resolve_option_column(schema, "time_column", options["time_column"], (StorageType.TIMESTAMP,))
    group_columns = _parse_group_columns(schema, options.get("group_columns"))
    retention_us = _parse_retention(options.get("retention"))
    schema = replace(schema, time_column=time_column, group_columns=group_columns, retention_us=retention_us)
    generated = bind_generated_columns(schema)
    if time_column in generated:
        raise build_invalid_error("the time_column cannot be a generated column")
    if key_names:
        return _add_primary_key(schema, key_names, options)
    if "version_column" in options:
        raise build_invalid_error("version_column needs a PRIMARY KEY")
    placement = options.get("placement", "key" if group_columns else "arrival").lower()
    if placement not in ("key", "arrival"):
        raise build_invalid_error(f"placement must be 'key' or 'arrival', not '{placement}'")
    if placement == "key" and not group_columns:
        raise build_invalid_error("placement = 'key' needs group_columns")
    if group_columns and group_columns[0] in generated:
        if placement == "key":
            hint = "list another column first in group_columns, or set placement = 'arrival'"
            raise build_invalid_error(f"the placement key cannot be a generated column; {hint}")
        schema = replace(schema, fixed_placement_column="")
    return replace(schema, placement=placement)


def _add_primary_key(schema: TableSchema, key_names: Sequence[str], options: Mapping[str, str]) -> TableSchema:
    if "placement" in options:
        raise build_invalid_error("a table with a PRIMARY KEY has no placement option, since the key places its rows")
    if len(set(key_names)) < len(key_names):
        raise build_invalid_error("the PRIMARY KEY lists a column more than once")
    version_column = None
    if "version_column" in options:
        version_types = (StorageType.BIGINT, StorageType.TIMESTAMP)
        version_column = _resolve_option_column(schema, "version_column", options["version_column"], version_types)
    key = PrimaryKey(tuple(key_names), version_column)
    for column in (_get_public_column(schema, name) for name in key.list_columns()):
        if column.expression or column.storage_type is StorageType.DOUBLE:
            kind = "generated" if column.expression else column.type_name
            raise build_invalid_error(
                f'the PRIMARY KEY and version_column cannot have the {kind} column "{column.name}"'
            )
    if schema.time_column not in (None, *key_names):
        raise build_invalid_error(f'the PRIMARY KEY must include the time_column "{schema.time_column}"')
    if version_column in key_names:
        raise build_invalid_error(f'the version_column "{version_column}" cannot be in the PRIMARY KEY')
    for column in schema.columns:
        _check_keyed_column_name(column.name)
    check_limit(
        f'the column count of table "{schema.name}"', len(schema.columns), MAX_COLUMN_COUNT - len(HIDDEN_COLUMNS)
    )
    columns = (*schema.columns, *HIDDEN_COLUMNS)
    return replace(schema, columns=columns, placement="primary_key", fixed_placement_column="", primary_key=key)


def _check_keyed_column_name(name: str) -> None:
    if name.startswith(HIDDEN_NAME_PREFIX):
        message = f'column "{name}" starts with "{HIDDEN_NAME_PREFIX}", which is reserved in a table with a PRIMARY KEY'
        raise build_invalid_error(message)


def copy_definition(schema: TableSchema, name: str) -> TableSchema:
    """Return the columns, with their indices, and the options of `schema`, without the state of its rows."""
    return TableSchema(
        name,
        schema.columns,
        time_column=schema.time_column,
        group_columns=schema.group_columns,
        placement=schema.placement,
        retention_us=schema.retention_us,
        fixed_placement_column=schema.fixed_placement_column,
        primary_key=schema.primary_key,
    )


def alter_table(schema: TableSchema, statement: AlterTable) -> TableSchema:
    match statement:
        case AddColumn(column=column):
            if not (statement.if_not_exists and _has_column(schema, column.name)):
                bind_generated_columns(schema := append_column(schema, column))
        case DropColumn(column_name=name):
            if not statement.if_exists or _has_column(schema, name):
                column = _get_public_column(schema, name)
                schema = _drop_column(_drop_dependent_columns(schema, column, statement.is_cascading), column)
        case RenameColumn(column_name=name, new_name=new_name):
            column = _get_public_column(schema, name)
            _check_unused_name(schema, new_name)
            schema = _update_column(schema, replace(column, renamed_to=new_name))
            for each in schema.columns:
                if each.expression:
                    schema = _update_column(
                        schema, replace(each, expression=rename_input(each.expression, name, new_name))
                    )
        case RenameTable():
            schema = replace(schema, name=statement.new_name)
        case SetTableOptions(options=options):
            if "group_columns" in options:
                schema = schema.replace_group_columns(_parse_group_columns(schema, options["group_columns"]))
            if "retention" in options:
                schema = replace(schema, retention_us=_parse_retention(options["retention"]))
    return schema


def _has_column(schema: TableSchema, public_name: str) -> bool:
    return any(column.public_name == public_name and not column.is_dropped for column in schema.columns)


def _get_public_column(schema: TableSchema, public_name: str) -> Column:
    for column in schema.columns:
        if column.public_name == public_name and not column.is_dropped:
            return column
    raise DraftmarkError(ErrorCode.UNKNOWN_COLUMN, f'column "{public_name}" does not exist in table "{schema.name}"')


def _check_unused_name(schema: TableSchema, public_name: str) -> None:
    if schema.primary_key:
        _check_keyed_column_name(public_name)
    if _has_column(schema, public_name):
        message = f'column "{public_name}" already exists in table "{schema.name}"'
        raise DraftmarkError(ErrorCode.ALREADY_EXISTS, message)


def _update_column(schema: TableSchema, column: Column) -> TableSchema:
    return replace(schema, columns=tuple(column if each.name == column.name else each for each in schema.columns))


def _drop_dependent_columns(schema: TableSchema, column: Column, is_cascading: bool) -> TableSchema:
    for dependent in (
        each.column for each in bind_generated_columns(schema).values() if column.name in each.input_names
    ):
        if not is_cascading:
            cause = f'the generated column "{dependent.public_name}" reads it; use CASCADE to drop both'
            raise build_invalid_error(f'cannot drop column "{column.public_name}", because {cause}')
        schema = _drop_column(schema, dependent)
    return schema


def _drop_column(schema: TableSchema, column: Column) -> TableSchema:
    for role, is_required in (
        ("time_column", column.name == schema.time_column),
        ("placement key", schema.placement == "key" and column.name == schema.placement_column),
        ("primary key or version_column", schema.primary_key and column.name in schema.primary_key.list_columns()),
        ("only column", len(schema.to_public().columns) == 1),
    ):
        if is_required:
            raise build_invalid_error(f'cannot drop "{column.public_name}": it is the {role} of table "{schema.name}"')
    schema = schema.replace_group_columns(tuple(name for name in schema.group_columns if name != column.name))
    return _update_column(schema, replace(column, is_dropped=True, expression=None))


def _resolve_option_column(schema: TableSchema, option: str, text: str, storage_types: tuple[StorageType, ...]) -> str:
    """Resolve a column name in an option's value: as written if such a column exists, and else as an identifier."""
    name = text.strip()
    if not _has_column(schema, name):
        name = fold_identifier(name.strip('"'), is_quoted=name.startswith('"'))
    column = _get_public_column(schema, name)
    types = [item for item in ColumnType if TYPE_DESCRIPTIONS[item].storage_type in storage_types]
    if column.type not in types:
        raise build_invalid_error(f'{option} needs type {" or ".join(types)}, but "{name}" has type {column.type}')
    return column.name


def _parse_group_columns(schema: TableSchema, text: str | None) -> tuple[str, ...]:
    names = text.split(",") if text and text.strip() else []
    check_limit("the number of group_columns", len(names), MAX_GROUP_COLUMN_COUNT)
    group_types = (StorageType.TEXT, StorageType.BIGINT)
    group_columns = tuple(_resolve_option_column(schema, "group_columns", name, group_types) for name in names)
    if len(set(group_columns)) < len(group_columns):
        raise build_invalid_error(f"group_columns lists a column more than once: '{text}'")
    return group_columns


def _parse_retention(text: str | None) -> int | None:
    if text is None:
        return None
    duration = parse_duration(text)
    retention_us = (duration.months // 12 * 365 + duration.months % 12 * 30) * DAY_US + duration.fixed_us
    if retention_us <= 0:
        raise build_invalid_error(f"retention must be positive, not '{text}'")
    return retention_us
