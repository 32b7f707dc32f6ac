"""SQL text to statements."""

import re
from contextlib import suppress
from functools import lru_cache

from msgspec.structs import replace
from sqlglot.tokens import Token, TokenType

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.binding.parameters import Parameters
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing.ddl import parse_definition, parse_show, parse_truncate
from draftmark.sql.parsing.filter_templates import FILTER_MARKER, parse_filter
from draftmark.sql.parsing.postgres_grammar import check_postgres_reading
from draftmark.sql.parsing.query_statements import QUERY_START_TYPES, parse_creation, parse_insert, parse_select
from draftmark.sql.parsing.roles import parse_any_grant, parse_create_role
from draftmark.sql.parsing.statements import (
    MAX_TEMPLATE_COUNT,
    DeleteRows,
    Explain,
    QueryTemplate,
    Select,
    Statement,
    is_irreversible,
)
from draftmark.sql.parsing.syntax import Name
from draftmark.sql.parsing.tokens import (
    MAX_SQL_LENGTH,
    MAX_TOKEN_COUNT,
    check_structure,
    tokenize_statement,
    tokenize_text,
)

__all__ = ["MAX_SQL_LENGTH", "parse_statement", "parse_uncached_statement"]

_OTHER_STATEMENTS = frozenset({
    "abort", "analyze", "begin", "call", "close", "comment", "commit", "deallocate", "declare", "describe", "discard",
    "do", "end", "execute", "fetch", "listen", "lock", "merge", "notify", "prepare", "refresh", "reindex",
    "reset", "rollback", "savepoint", "set", "start", "table", "update", "vacuum",
})  # fmt: skip
_CLAUSE_TYPES = frozenset({
    TokenType.USING, TokenType.RETURNING, TokenType.GROUP_BY, TokenType.HAVING, TokenType.ORDER_BY, TokenType.LIMIT,
    TokenType.OFFSET, TokenType.FETCH, TokenType.UNION, TokenType.EXCEPT, TokenType.INTERSECT,
})  # fmt: skip
_MAX_TEMPLATE_SQL_LENGTH = 2048
_SELECT_PATTERN = re.compile(r"\s*(SELECT|WITH)\s", re.ASCII | re.IGNORECASE)


def _parse_delete(tokens: list[Token], text: str, parameters: Parameters) -> DeleteRows:
    if len(tokens) < 2 or tokens[1].token_type is not TokenType.FROM:
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, 'syntax error: expected "FROM" after DELETE')
    depth = 0
    for token in tokens:
        depth += (token.token_type is TokenType.L_PAREN) - (token.token_type is TokenType.R_PAREN)
        if depth == 0 and token.token_type in _CLAUSE_TYPES:
            raise build_unsupported_error(f"{token.text.upper()} in DELETE")
    text = f"SELECT COUNT(*) {text[tokens[1].start :]}"
    select = parse_select(tokenize_statement(text), text, parameters)
    if select.query.source is None or select.query.source.table_name is None or select.query.joins:
        raise build_unsupported_error("DELETE from anything but one table")
    return DeleteRows(select.query.source.table_name, select)


def _unpack_command(tokens: list[Token]) -> tuple[list[Token], str]:
    """Tokenize what follows EXPLAIN, OPTIMIZE or SHOW, which sqlglot returns as a single string."""
    text = tokens[1].text if len(tokens) > 1 else ""
    return tokenize_statement(text), text


@lru_cache(MAX_TEMPLATE_COUNT)
def _parse_template(text: str) -> Select | None:
    """Return None if `text` has a FILTER_MARKER that is not the whole WHERE clause of the outermost query."""
    select = parse_select(tokenize_statement(text), text)
    query = select.query
    if FILTER_MARKER in text:
        if query.where != Name(FILTER_MARKER):
            return None
        query = replace(query, where=None)
    return Select(select.table_name, query, QueryTemplate(query))


def _get_template(text: str) -> Select | None:
    return _parse_template(text) if len(text) <= _MAX_TEMPLATE_SQL_LENGTH else None


def parse_statement(text: str) -> Statement:
    """Parse `text`. A SELECT is cached without its WHERE clause, whose conjuncts are cached without their literals."""
    is_within_limits = len(text) <= MAX_SQL_LENGTH and 2 * text.count(",") < MAX_TOKEN_COUNT  # 2 tokens a list item.
    if is_within_limits and _SELECT_PATTERN.match(text) and FILTER_MARKER not in text:
        if (parsed_filter := parse_filter(text)) is None:
            return _get_template(text) or parse_uncached_statement(text)
        start, end, condition = parsed_filter
        with suppress(DraftmarkError):  # The error is repeated below, in terms of the original text.
            if select := _get_template(f'{text[:start]}"{FILTER_MARKER}"{text[end:]}'):
                return Select(select.table_name, replace(select.query, where=condition), select.template)
    return parse_uncached_statement(text)


def parse_uncached_statement(text: str, parameters: Parameters = None) -> Statement:
    statement = _parse_text(text, parameters)
    if is_irreversible(statement):
        check_postgres_reading(text, tokenize_statement(text))
    return statement


def _parse_text(text: str, parameters: Parameters) -> Statement:
    tokens = tokenize_text(text)
    if tokens[0].token_type is TokenType.INSERT:
        return parse_insert(tokens, text, parameters)
    check_structure(tokens)
    if tokens[0].token_type in QUERY_START_TYPES:
        return parse_select(tokens, text, parameters)
    keyword = tokens[0].text.lower()
    if keyword == "explain":
        tokens, text = _unpack_command(tokens)
        words = [token.text.upper() for token in tokens[:2] if token.token_type is not TokenType.L_PAREN]
        if words and words[0] not in ("SELECT", "WITH"):
            raise build_unsupported_error(f"EXPLAIN {words[0][:80]}")
        return Explain(parse_select(tokens, text, parameters))
    if [token.text.lower() for token in tokens[:2]] == ["create", "role"]:
        return parse_create_role(tokens)
    if keyword == "optimize":
        return parse_definition([tokens[0], *_unpack_command(tokens)[0]])
    if keyword == "create" and (creation := parse_creation(tokens, text, parameters)):
        return creation
    if keyword in ("create", "alter", "drop"):
        return parse_definition(tokens)
    if keyword == "delete":
        return _parse_delete(tokens, text, parameters)
    if keyword == "truncate":
        return parse_truncate(tokens)
    if keyword in ("grant", "revoke"):
        return parse_any_grant(tokens)
    if keyword == "show":
        return parse_show(_unpack_command(tokens)[0])
    if keyword == "copy":
        raise build_unsupported_error("this COPY", "use COPY (SELECT ...) TO STDOUT, or `draftmark load` to store rows")
    if keyword in _OTHER_STATEMENTS:
        raise build_unsupported_error(keyword.upper())
    raise DraftmarkError(ErrorCode.SYNTAX_ERROR, f'syntax error at or near "{tokens[0].text[:80]}"')
