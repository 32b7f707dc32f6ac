"""Checks that PostgreSQL's own parser reads an irreversible statement as sqlglot's, which is more permissive, does."""

import re
from collections.abc import Collection, Iterator
from typing import Any

import pgparse
from sqlglot.tokens import Token

from draftmark.catalog.column_types import TYPE_DESCRIPTIONS
from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing.comments import WHITE_SPACE, blank_comments
from draftmark.sql.parsing.token_rewrites import SUPPORTED_FUNCTION_NAMES
from draftmark.sql.parsing.tokens import (
    QUOTED_TYPES,
    build_nesting_error,
    check_postgres_syntax,
    fold_identifier,
)

_TYPE_NAMES = {"varchar", "timestamptz", "interval", *(each.postgres_name for each in TYPE_DESCRIPTIONS.values())}
_FUNCTION_NAMES = {"extract", "like_escape", *SUPPORTED_FUNCTION_NAMES}
_OPERATORS = {
    "=", "<>", "<", "<=", ">", ">=", "+", "-", "*", "/", "%", "^", "||", "~~", "!~~", "~~*", "!~~*",
    "BETWEEN", "NOT BETWEEN",
}  # fmt: skip
_VALUE_FUNCTIONS = {"SVFOP_CURRENT_DATE", "SVFOP_CURRENT_TIMESTAMP", "SVFOP_LOCALTIMESTAMP"}
# By (node, field): the lists of names that PostgreSQL resolves in its catalog, after parsing.
_CATALOG_NAMES: dict[tuple[str, str], tuple[str, Collection[str]]] = {
    ("typeName", "names"): ("type", _TYPE_NAMES),
    ("FuncCall", "funcname"): ("function", _FUNCTION_NAMES),
    ("A_Expr", "name"): ("operator", _OPERATORS),
    ("SubLink", "operName"): ("operator", _OPERATORS),
}
_TEXT_FIELDS = ("sval", "relname", "schemaname", "aliasname", "name")
# pgparse has a later grammar than version 15, which the server states: these are its additions to white space and to
# numbers. Other white space is part of an identifier in every version.
_FOREIGN_TEXT = re.compile(
    rf"[^\S{WHITE_SPACE}]|(?<![\w$])(?:0[xob]|[0-9][0-9.]*+(?:e[-+]?[0-9]++)?_)\w*", re.IGNORECASE
)


def check_postgres_reading(text: str, tokens: list[Token]) -> None:
    """Raise unless PostgreSQL 15 accepts `text`, knows its types and operators, and finds the names of `tokens`."""
    _check_unquoted_text(text, tokens)
    if [token.text.lower() for token in (*tokens[:2], tokens[-1])] == ["drop", "user", "none"]:
        text = f"DROP SCHEMA {text[tokens[1].end + 1 :]}"  # The same grammar, which does not reserve the name "none".
    check_postgres_syntax(text)
    try:
        tree = pgparse.parse(text)
    except RecursionError:
        raise build_nesting_error() from None
    token_texts = {fold_identifier(token.text, token.token_type in QUOTED_TYPES) for token in tokens}
    for node_name, field_name, value in _walk_fields(tree):
        if (node_name, field_name) in _CATALOG_NAMES:
            kind, known_names = _CATALOG_NAMES[node_name, field_name]
            name = ".".join(part["String"]["sval"] for part in value).removeprefix("pg_catalog.")
            if name not in known_names:
                hint = "put a space before a sign" if kind == "operator" and name[-1] in "+-" else ""
                raise build_unsupported_error(f"the {kind} {name[:80]} in a statement that deletes", hint)
        elif (node_name, field_name) == ("SQLValueFunction", "op") and value not in _VALUE_FUNCTIONS:
            hint = "put a column of that name in double quotes"
            raise build_unsupported_error(f"the function {value.removeprefix('SVFOP_')}", hint)
        elif field_name == "roletype" and value not in ("ROLESPEC_CSTRING", "ROLESPEC_PUBLIC"):
            hint = "put a user of that name in double quotes"
            raise build_unsupported_error(f"{value.removeprefix('ROLESPEC_')} as a user name", hint)
        elif field_name == "RangeSubselect" and "alias" not in value:
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: a subquery in FROM must have an alias")
        elif field_name in _TEXT_FIELDS and isinstance(value, str) and value not in token_texts:
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, f"syntax error: PostgreSQL would read {value[:80]!r}")


def list_database_names(text: str) -> set[str]:
    """Return the databases that qualify the table names of a statement that `check_postgres_reading` has accepted."""
    names = set()
    for node_name, field_name, value in _walk_fields(pgparse.parse(text)):
        if field_name == "catalogname":
            names.add(value)
        elif (node_name, field_name) == ("List", "items") and len(value) == 3 and "String" in value[0]:  # In DROP.
            names.add(value[0]["String"]["sval"])
    return names


def _check_unquoted_text(text: str, tokens: list[Token]) -> None:
    text, quoted = blank_comments(text), [token for token in tokens if token.token_type in QUOTED_TYPES]
    starts, ends = [0, *(token.end + 1 for token in quoted)], [*(token.start for token in quoted), len(text)]
    if match := _FOREIGN_TEXT.search(" ".join(text[start:end] for start, end in zip(starts, ends, strict=True))):
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, f"syntax error at or near {match[0][:80]!r}")


def _walk_fields(tree: object) -> Iterator[tuple[str, str, Any]]:
    """Yield (node name, field name, value) for each field of pgparse's tree, except those inside `_CATALOG_NAMES`."""
    pending: list[tuple[str, object]] = [("", tree)]
    while pending:
        node_name, node = pending.pop()
        if isinstance(node, list):
            pending += [(node_name, item) for item in node]
        elif isinstance(node, dict):
            for field_name, value in node.items():
                yield node_name, field_name, value
                if (node_name, field_name) not in _CATALOG_NAMES:
                    pending.append((field_name, value))
