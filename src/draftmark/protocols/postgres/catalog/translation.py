"""Translation of a PostgreSQL query to DuckDB's dialect, over the views and functions of catalog.sql."""

import re
from collections.abc import Callable

import sqlglot
from sqlglot import exp
from sqlglot.optimizer.normalize_identifiers import normalize_identifiers

from draftmark.protocols.postgres.catalog.portability import get_type_name, refuse_unportable_node
from draftmark.protocols.postgres.catalog.routing import list_relations, parse_query
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.parameters import split_text_array

FUNCTION_PREFIX = "pg__"

_TABLE_FUNCTIONS = ("generate_series", "unnest")
_SCALAR_TABLE_FUNCTIONS = ("string_to_array", "parse_ident", "current_setting", "current_schemas")
_SET_RETURNING_FUNCTIONS = ("_pg_expandarray", "generate_subscripts")
_KEYWORD_FUNCTIONS = ("user", "current_role", "session_user", "current_user", "current_schema", "current_catalog")
_IDENTIFIER_TYPES = ("regclass", "regtype", "regnamespace", "regproc", "regrole")
_REGPROC_COLUMNS = ("typinput", "typoutput", "typreceive", "typsend")
_TYPE_SUBSTITUTES = {
    "oid": "BIGINT",
    "name": "TEXT",
    "char": "TEXT",
    "int2vector": "SMALLINT[]",
    "int2": "SMALLINT",
    "int4": "INT",
    "int8": "BIGINT",
    "text": "TEXT",
    "bool": "BOOLEAN",
    "varchar": "TEXT",
    "jsonb": "JSON",
    "sql_identifier": "TEXT",
    "decimal": "DECIMAL(38, 10)",
} | dict.fromkeys(_IDENTIFIER_TYPES, "BIGINT")
_REGEX_OPERATORS = {"~": (False, False), "~*": (False, True), "!~": (True, False), "!~*": (True, True)}


class Translator:
    def __init__(self, relation_names: set[str], function_names: set[str]) -> None:
        self._relation_names = relation_names
        self._function_names = function_names

    def translate_query(self, sql: str) -> str:
        tree = normalize_identifiers(parse_query(sql), dialect="postgres")
        if not isinstance(tree, exp.Query | exp.Values) or tree.find(exp.DML, exp.DDL, exp.Into):
            raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, "the catalog is read-only; expected a SELECT")
        if not list_relations(tree):
            for node in tree.walk():
                if not self._is_catalog_function(node):
                    refuse_unportable_node(node)
        for select in tree.find_all(exp.Select):
            select.set("expressions", [_name_column(column) for column in select.expressions])
        for table in list_relations(tree):
            self._resolve_relation(table)
        for rewrite in (
            _remove_qualifier,
            _rewrite_table_function,
            self._rewrite_function,
            _rewrite_operator,
            _rewrite_cast,
        ):
            tree = _rewrite_bottom_up(tree, rewrite)
        try:
            return tree.sql(dialect="duckdb", identify=True, comments=False, unsupported_level=sqlglot.ErrorLevel.RAISE)
        except sqlglot.errors.SqlglotError as error:
            raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, str(error)) from None

    def _is_catalog_function(self, node: exp.Expr) -> bool:
        return _is_function_call(node) and FUNCTION_PREFIX + _get_function_name(node) in self._function_names

    def _resolve_relation(self, table: exp.Table) -> None:
        """DuckDB has its own pg_catalog. Falling through to it would give a wrong, empty result."""
        name = f"information_schema.{table.name}" if table.db == "information_schema" else table.name
        if name not in self._relation_names:
            raise PostgresError(
                SqlState.UNDEFINED_TABLE, f'relation "{name}" does not exist in the catalog of Draftmark'
            )
        if not table.alias:
            table.set("alias", exp.TableAlias(this=exp.to_identifier(table.name)))
        table.set("this", exp.to_identifier(name))
        table.set("db", None)
        table.set("catalog", None)

    def _rewrite_function(self, node: exp.Expr) -> exp.Expr:
        if isinstance(node, exp.Column) and not node.table and node.name in _KEYWORD_FUNCTIONS and not node.this.quoted:
            return _call_function(node.name)
        if not _is_function_call(node):
            return node
        name = _get_function_name(node)
        if FUNCTION_PREFIX + name in self._function_names:
            arguments = node.expressions if isinstance(node, exp.Anonymous) else list(node.iter_expressions())
            call = _call_function(name, *arguments)
            return exp.Anonymous(this="unnest", expressions=[call]) if name in _SET_RETURNING_FUNCTIONS else call
        if name in ("now", "current_date"):  # DuckDB would take the keyword for the column of the same name.
            return exp.Anonymous(this=name)
        if name in ("json_build_object", "jsonb_build_object") and isinstance(node, exp.Anonymous):
            return exp.Anonymous(this="json_object", expressions=node.expressions)
        if re.match(r"_?pg_|has_\w+_privilege|duckdb_|getvariable", name):
            raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"the function {name} is not supported")
        return node


def _rewrite_bottom_up(tree: exp.Expr, rewrite: Callable[[exp.Expr], exp.Expr]) -> exp.Expr:
    root = exp.Paren(this=tree)
    for node in reversed(list(tree.walk())):
        parent, key, index = node.parent, node.arg_key, node.index
        replacement = rewrite(node)
        if replacement is not node and parent is not None and key is not None:
            parent.set(key, replacement, index)
    return root.this.pop()


def _is_function_call(node: exp.Expr) -> bool:
    return isinstance(node, exp.Func) and not isinstance(node, exp.Binary | exp.Cast | exp.Case | exp.If)


def _call_function(name: str, *arguments: exp.Expr) -> exp.Expr:
    return exp.Anonymous(this=FUNCTION_PREFIX + name, expressions=list(arguments))


def _get_function_name(node: exp.Expr) -> str:
    if isinstance(node, exp.Anonymous):
        return node.name.lower()
    if isinstance(node, exp.CurrentTimestamp):
        return "now"
    match = re.match(r"\w+", node.sql(dialect="postgres"))
    return match[0].lower() if match else "?column?"


def _name_column(column: exp.Expr) -> exp.Expr:
    """Give an expression the name that PostgreSQL would, before rewriting changes it."""
    if isinstance(column, exp.Alias) or column.is_star:
        return column
    node = column
    while isinstance(node, exp.Cast | exp.Paren | exp.Bracket | exp.Window | exp.Filter | exp.Collate):
        node = node.this
    if isinstance(node, exp.Dot):
        node = node.expression
    if isinstance(node, exp.Column | exp.Identifier):
        name = node.name
    elif isinstance(node, exp.Func) and not isinstance(node, exp.Binary):
        name = _get_function_name(node)
    else:
        name = get_type_name(column.to) if isinstance(column, exp.Cast) else "?column?"
    is_plain_column = node is column and isinstance(node, exp.Column) and name not in _KEYWORD_FUNCTIONS
    return column if is_plain_column else exp.Alias(this=column, alias=exp.to_identifier(name, quoted=True))


def _remove_qualifier(node: exp.Expr) -> exp.Expr:
    """Remove schema names from functions and columns, and collations: all text is ordered bytewise."""
    if isinstance(node, exp.Collate):
        return node.this
    if isinstance(node, exp.Dot) and isinstance(node.expression, exp.Func):
        if node.this.name not in ("pg_catalog", "information_schema"):
            raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"the function {node.sql()} does not exist")
        return node.expression
    if isinstance(node, exp.Column | exp.Table):
        node.set("db", None)
        node.set("catalog", None)
    return node


def _check_table_function(name: str) -> None:
    if name not in _TABLE_FUNCTIONS:
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"the table function {name} is not supported")


def _rewrite_table_function(node: exp.Expr) -> exp.Expr:
    """In `FROM generate_series(1, 3) AS i`, PostgreSQL also names the column i."""
    if isinstance(node, exp.Lateral) and not isinstance(node.this, exp.Subquery | exp.Values):
        _check_table_function(_get_function_name(node.this))
    if isinstance(node, exp.Table) and not isinstance(node.this, exp.Identifier):
        name = _get_function_name(node.this)
        if name in _SCALAR_TABLE_FUNCTIONS:
            return exp.select(exp.Alias(this=node.this, alias=exp.to_identifier(node.alias or name))).subquery(
                node.alias or name
            )
        _check_table_function(name)
        # Among the arguments of a table function, DuckDB misreads a macro's lambda parameters as strings.
        for argument in list(node.this.iter_expressions()):
            if argument.find(exp.Func):
                argument.replace(exp.select(argument.copy()).subquery())
    elif isinstance(node, exp.Unnest) and isinstance(node.parent, exp.From | exp.Join):
        name = "unnest"
    else:
        return node
    alias = node.args.get("alias")
    if alias is None or not alias.columns:
        name = node.alias or name
        node.set("alias", exp.TableAlias(this=exp.to_identifier(name), columns=[exp.to_identifier(name)]))
    return node


def _rewrite_operator(node: exp.Expr) -> exp.Expr:
    if isinstance(node, exp.Any | exp.All) and node.this.unnest().is_string:
        node.set("this", exp.Paren(this=_convert_array_literal(node.this.unnest())))
    if isinstance(node, exp.EQ | exp.NEQ) and node.this.name in _REGPROC_COLUMNS and node.expression.name == "0":
        node.set("expression", exp.Literal.string("-"))  # These hold names, and that is the name of no function.
    if isinstance(node, exp.RegexpLike | exp.RegexpILike):
        operator = "~*" if isinstance(node, exp.RegexpILike) else "~"
    elif isinstance(node, exp.Operator):
        operator = node.text("operator").rpartition(".")[2]
    else:
        return node
    if operator not in _REGEX_OPERATORS:
        raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f"OPERATOR({operator}) is not supported")
    is_negated, ignores_case = _REGEX_OPERATORS[operator]
    options = exp.Literal.string("si" if ignores_case else "s")
    call = exp.Anonymous(this="regexp_matches", expressions=[node.this, node.expression, options])
    return exp.Paren(this=exp.Not(this=call)) if is_negated else call


def _convert_array_literal(literal: exp.Expr) -> exp.Expr:
    return exp.Array(
        expressions=[
            exp.Null() if item is None else exp.Literal.string(item.decode()) for item in split_text_array(literal.name)
        ]
    )


def _rewrite_cast(node: exp.Expr) -> exp.Expr:
    if not isinstance(node, exp.Cast):
        return node
    type_name = get_type_name(node.to)
    if type_name in _IDENTIFIER_TYPES:
        # An object identifier compares as a number and prints as a name.
        oid = _call_function(f"{type_name}_oid", node.this)
        parent = node.parent
        is_cast_to_text = isinstance(parent, exp.Cast) and _TYPE_SUBSTITUTES.get(get_type_name(parent.to)) == "TEXT"
        return _call_function(f"{type_name}_name", oid) if is_cast_to_text or isinstance(parent, exp.Alias) else oid
    element_name = type_name.removesuffix("[]")
    if element_name != type_name and node.this.is_string:
        node.set("this", _convert_array_literal(node.this))
    if element_name in _TYPE_SUBSTITUTES:
        node.set(
            "to", exp.DataType.build(_TYPE_SUBSTITUTES[element_name] + type_name[len(element_name) :], dialect="duckdb")
        )
    return node
