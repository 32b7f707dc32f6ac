"""A locked-down DuckDB database that holds the views and functions of catalog.sql."""

import json
from datetime import UTC, datetime, timezone
from importlib.resources import files
from typing import Any, Literal

import duckdb
import msgspec

from draftmark.protocols.postgres.catalog.messages import CatalogRequest, CatalogResponse
from draftmark.protocols.postgres.catalog.translation import FUNCTION_PREFIX, Translator
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.types import TYPES, Oid, ResultColumn
from draftmark.sql.time_zones import load_time_zone

MAX_RESULT_ROW_COUNT = 100_000
MAX_RESULT_BYTES = 16 << 20

_CONFIGURATION: dict[str, Any] = {
    "threads": 1,
    "async_threads": 0,  # The default starts four threads per core.
    "memory_limit": "256MB",
    "autoinstall_known_extensions": False,
    "autoload_known_extensions": False,
    "python_enable_replacements": False,
}
_VARIABLE_TYPES = {
    "types": '[{"oid": "BIGINT", "name": "TEXT", "sql_name": "TEXT", "size": "SMALLINT", "category": "TEXT", '
    '"element": "BIGINT", "array_oid": "BIGINT"}]',
    "relations": '[{"oid": "BIGINT", "name": "TEXT", "is_readable": "BOOLEAN", '
    '"is_view": "BOOLEAN", "input_oids": ["BIGINT"], '
    '"columns": [{"name": "TEXT", "number": "SMALLINT", "type": "BIGINT", "modifier": "INTEGER", '
    '"not_null": "BOOLEAN", "expression": "TEXT"}]}]',
    "settings": '[{"name": "TEXT", "setting": "TEXT"}]',
    "session": '{"pid": "INTEGER", "usename": "TEXT", "datname": "TEXT", "role": "TEXT"}',
    "sessions": '[{"pid": "INTEGER", "usename": "TEXT", "datname": "TEXT", "active": "BOOLEAN"}]',
}
_OIDS = {
    "boolean": Oid.BOOL,
    "blob": Oid.BYTEA,
    "tinyint": Oid.INT2,
    "smallint": Oid.INT2,
    "integer": Oid.INT4,
    "uinteger": Oid.INT8,
    "bigint": Oid.INT8,
    "ubigint": Oid.NUMERIC,
    "hugeint": Oid.NUMERIC,
    "decimal": Oid.NUMERIC,
    "float": Oid.FLOAT4,
    "double": Oid.FLOAT8,
    "date": Oid.DATE,
    "time": Oid.TIME,
    "timestamp": Oid.TIMESTAMP,
    "timestamp with time zone": Oid.TIMESTAMPTZ,
    "interval": Oid.INTERVAL,
    "uuid": Oid.UUID,
}
_STATES = {
    duckdb.ParserException: SqlState.SYNTAX_ERROR,
    duckdb.ConversionException: SqlState.INVALID_TEXT_REPRESENTATION,
    duckdb.InvalidInputException: SqlState.DATA_EXCEPTION,
    duckdb.OutOfRangeException: SqlState.DATA_EXCEPTION,
    duckdb.OutOfMemoryException: SqlState.PROGRAM_LIMIT_EXCEEDED,
    duckdb.PermissionException: SqlState.INSUFFICIENT_PRIVILEGE,
    MemoryError: SqlState.PROGRAM_LIMIT_EXCEEDED,
    RecursionError: SqlState.PROGRAM_LIMIT_EXCEEDED,
}


class CatalogDatabase:
    def __init__(self) -> None:
        self._connection = duckdb.connect(config=_CONFIGURATION)
        duckdb.set_default_connection(self._connection)  # Type conversion would otherwise open a second database.
        self._variables: dict[str, str] = {}
        self._time_zone = ""
        self._view_definitions: dict[int, str] = {}
        self._response = CatalogResponse()
        self._set_variables({name: "null" for name in _VARIABLE_TYPES} | {"types": _describe_types()})
        for name, function, parameters, result_type in (
            ("record_setting", self._record_setting, ["VARCHAR", "VARCHAR", "BOOLEAN"], "VARCHAR"),
            ("record_signal", self._record_signal, ["INTEGER", "VARCHAR"], "BOOLEAN"),
        ):
            self._connection.create_function(name, function, parameters, result_type, side_effects=True)  # type: ignore
        signature: Any = (["BIGINT"], "VARCHAR")
        null_handling: Any = "special"  # The function may return NULL.
        self._connection.create_function(
            "lookup_view_definition", self._get_view_definition, *signature, null_handling=null_handling
        )
        self._connection.execute(files(__package__).joinpath("catalog.sql").read_text())
        self._translator = Translator(
            self._list_names("SELECT table_name FROM information_schema.tables"),
            self._list_names(
                f"SELECT function_name FROM duckdb_functions() WHERE function_name ^@ '{FUNCTION_PREFIX}'"
            ),
        )
        self._connection.execute(
            "SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc';"
            "SET temp_directory = ''; SET enable_external_access = false;"
            "SET allowed_configs = ['TimeZone']; SET lock_configuration = true"
        )

    def run_query(self, request: CatalogRequest) -> CatalogResponse:
        response = self._response = CatalogResponse()
        self._view_definitions = request.view_definitions
        try:
            self._set_variables(request.variables)
            if request.time_zone != self._time_zone:
                self._connection.execute("SET TimeZone = ?", [_convert_time_zone(request.time_zone)])
                self._time_zone = request.time_zone
            relation = self._connection.sql(self._translator.translate_query(request.sql))
            oids = list(map(_find_column_oid, relation.columns, relation.types))
            response.columns = [ResultColumn(name[:63], oid) for name, oid in zip(relation.columns, oids, strict=True)]
            if not request.is_description:
                response.rows = _fetch_rows(relation, oids)
        except (duckdb.Error, MemoryError, RecursionError) as error:
            message = str(error).partition("\n")[0] or type(error).__name__
            raise PostgresError(_STATES.get(type(error), SqlState.FEATURE_NOT_SUPPORTED), message) from None
        return response

    def _list_names(self, sql: str) -> set[str]:
        return {name for (name,) in self._connection.execute(sql).fetchall()}

    def _set_variables(self, variables: dict[str, str]) -> None:
        for name, value in variables.items():
            if self._variables.get(name) != value:
                self._connection.execute(f"SET VARIABLE {name} = from_json(?, '{_VARIABLE_TYPES[name]}')", [value])
                self._variables[name] = value

    def _get_view_definition(self, oid: int) -> str | None:
        return self._view_definitions.get(oid)

    def _record_setting(self, name: str, value: str, is_local: bool) -> str:
        self._response.changed_settings.append((name, value, is_local))
        return value

    def _record_signal(self, process_id: int, signal_name: Literal["cancel", "terminate"]) -> bool:
        self._response.signals[process_id] = "terminate" if signal_name == "terminate" else "cancel"
        return any(session["pid"] == process_id for session in json.loads(self._variables["sessions"]))


def _describe_types() -> str:
    types = []
    for oid, (sql_name, size_bytes, category, array_oid) in TYPES.items():
        name = Oid(oid).name.lower()
        types.append(
            dict(
                oid=oid,
                name=name,
                sql_name=sql_name,
                size=size_bytes,
                category=category,
                element=0,
                array_oid=array_oid,
            )
        )
        types.append(
            dict(
                oid=array_oid,
                name=f"_{name}",
                sql_name=f"{sql_name}[]",
                size=-1,
                category="A",
                element=oid,
                array_oid=0,
            )
        )
    return json.dumps(types)


def _convert_time_zone(name: str) -> str:
    """ICU lacks POSIX offsets, and its GMT+h counts hours east of Greenwich."""
    zone = load_time_zone(name)
    return f"GMT{datetime.now(zone):%z}" if isinstance(zone, timezone) and zone is not UTC else name


def _find_oid(data_type: Any) -> int:
    if data_type.id == "list" and data_type.child.id != "list":
        return TYPES[_find_oid(data_type.child)].array_oid
    return Oid.JSON if str(data_type) == "JSON" else _OIDS.get(data_type.id, Oid.TEXT)


def _find_column_oid(name: str, data_type: Any) -> int:
    """OIDs are BIGINT here. asyncpg looks up the type bigint[] with a query whose "attrtypoids" must not have it."""
    oid = _find_oid(data_type)
    return TYPES[Oid.OID].array_oid if oid == TYPES[Oid.INT8].array_oid and name.endswith("typoids") else oid


def _fetch_rows(relation: duckdb.DuckDBPyRelation, oids: list[int]) -> list[Any]:
    # Types without a PostgreSQL counterpart become text. DuckDB needs pytz to return TIMESTAMPTZ, so it is read as UTC.
    templates = {
        Oid.TEXT: "#{}::TEXT",
        TYPES[Oid.TEXT].array_oid: "#{}::TEXT[]",
        Oid.TIMESTAMPTZ: "timezone('UTC', #{})",
    }
    projection = ", ".join(templates.get(oid, "#{}").format(number) for number, oid in enumerate(oids, 1))
    rows = relation.project(projection).limit(MAX_RESULT_ROW_COUNT + 1).fetchall()
    if len(rows) > MAX_RESULT_ROW_COUNT or len(msgspec.msgpack.encode(rows)) > MAX_RESULT_BYTES:
        raise PostgresError(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            f"a query without a user table may return {MAX_RESULT_ROW_COUNT} rows and {MAX_RESULT_BYTES} bytes",
        )
    return [
        [
            value and value.replace(tzinfo=UTC) if oid == Oid.TIMESTAMPTZ else value
            for value, oid in zip(row, oids, strict=True)
        ]
        for row in rows
    ]
