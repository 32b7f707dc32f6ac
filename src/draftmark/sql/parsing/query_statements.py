"""Parsing of queries, and of the statements that contain one: INSERT, CREATE TABLE AS and CREATE VIEW."""

from msgspec.structs import replace
from sqlglot import exp
from sqlglot.tokens import Token, TokenType

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.binding.parameters import Parameters
from draftmark.sql.expressions import build_unsupported_error
from draftmark.sql.parsing.ddl import TokenReader, read_options
from draftmark.sql.parsing.expression_syntax import PARAMETER_KEY
from draftmark.sql.parsing.query_syntax import QueryConverter, select_all_columns
from draftmark.sql.parsing.statements import CreateTableAs, CreateView, Insert, Select
from draftmark.sql.parsing.syntax import FromItem, Node
from draftmark.sql.parsing.token_rewrites import rewrite_tokens
from draftmark.sql.parsing.tokens import build_nesting_error, check_limit, check_structure, parse_tokens

QUERY_START_TYPES = frozenset({TokenType.SELECT, TokenType.WITH, TokenType.L_PAREN, TokenType.VALUES})
MAX_VIEW_SQL_LENGTH = 50_000

_MAX_COLLECTED_TOKEN_COUNT = 1000  # A larger tree would reach the oldest generation and lengthen its collections.
_VALUES_PART_TOKEN_COUNT = 500
_QUERY_WORDS = ("select", "with", "values", "(")


def parse_select(tokens: list[Token], text: str, parameters: Parameters = None, original_text: str = "") -> Select:
    """`original_text` is that of `tokens`, if they are only a part of `text`."""
    tokens = rewrite_tokens(tokens)
    tree = parse_tokens(tokens, text, original_text)
    if parameters:
        for placeholder in tree.find_all(exp.Parameter):
            if placeholder.name in parameters:
                placeholder.meta[PARAMETER_KEY] = parameters[placeholder.name]
    converter = QueryConverter()
    try:
        query = converter.convert_query(tree, {})
    except RecursionError:  # Raised by sqlglot when it prints a deep expression for a refusal.
        raise build_nesting_error() from None
    if len(tokens) > _MAX_COLLECTED_TOKEN_COUNT:
        for node in tree.walk():
            node.parent = None
    return Select(converter.table_name, query)


def _get_text(tokens: list[Token], text: str) -> str:
    return text[tokens[0].start : tokens[-1].end + 1]


def _parse_inner_query(tokens: list[Token], text: str, parameters: Parameters) -> Select:
    if not tokens or tokens[0].token_type not in QUERY_START_TYPES:
        raise TokenReader(tokens).build_syntax_error("SELECT or VALUES")
    check_structure(tokens)
    return parse_select(tokens, text, parameters, _get_text(tokens, text))


def _read_column_names(reader: TokenReader) -> tuple[str, ...]:
    if reader.peek_word(1) in _QUERY_WORDS or not reader.accept_words("("):
        return ()
    names = [reader.read_name("a column name")]
    while reader.accept_words(","):
        names.append(reader.read_name("a column name"))
    reader.expect_word(")")
    return tuple(names)


def _split_values(tokens: list[Token]) -> list[list[Token]] | None:
    """Split the rows of a VALUES list into short lists. Return None unless `tokens` are only that, without a query."""
    if not tokens or tokens[0].token_type is not TokenType.VALUES or tokens[-1].token_type is not TokenType.R_PAREN:
        return None
    parts: list[list[Token]] = [[]]
    depth = 0
    for token in tokens[1:]:
        is_separator = depth == 0 and token.token_type is not TokenType.L_PAREN
        if token.token_type is TokenType.SELECT or (is_separator and token.token_type is not TokenType.COMMA):
            return None
        depth += (token.token_type is TokenType.L_PAREN) - (token.token_type is TokenType.R_PAREN)
        if is_separator and len(parts[-1]) > _VALUES_PART_TOKEN_COUNT:
            parts.append([])
        else:
            parts[-1].append(token)
    return parts


def _check_insert_clauses(tokens: list[Token]) -> None:
    depth = 0
    for token, next_token in zip(tokens, [*tokens[1:], None], strict=False):
        depth += (token.token_type is TokenType.L_PAREN) - (token.token_type is TokenType.R_PAREN)
        if depth == 0 and token.token_type is TokenType.RETURNING:
            raise build_unsupported_error("RETURNING in INSERT")
        if depth == 0 and token.token_type is TokenType.ON and next_token and next_token.text.lower() == "conflict":
            raise build_unsupported_error("ON CONFLICT in INSERT")


def parse_insert(tokens: list[Token], text: str, parameters: Parameters) -> Insert:
    """The limits on tokens apply to each row of a VALUES list, since drivers send thousands of rows at once."""
    reader = TokenReader(tokens[1:])
    reader.expect_word("into")
    table_name, column_names = reader.read_table_name(), _read_column_names(reader)
    if reader.accept_words("default", "values"):
        raise build_unsupported_error("DEFAULT VALUES", "write VALUES (NULL)")
    _check_insert_clauses(tokens := reader.remaining_tokens)
    for token in tokens:
        if token.token_type is TokenType.DEFAULT:  # No column has another default.
            token.token_type, token.text = TokenType.NULL, "NULL"
    if (parts := _split_values(tokens)) is None:
        select = _parse_inner_query(tokens, text, parameters)
        source = select.query.source
        return Insert(
            table_name, column_names, select, tokens[0].token_type is TokenType.VALUES and bool(source and source.rows)
        )
    rows: list[tuple[Node, ...]] = []
    for part in parts:
        check_structure(part)
        source = parse_select([tokens[0], *part], text, parameters, f"VALUES {_get_text(part, text)}").query.source
        assert source is not None
        rows += source.rows
    return Insert(table_name, column_names, Select(None, select_all_columns(FromItem("", rows=tuple(rows)))), True)


def _parse_create_view(reader: TokenReader, text: str, may_replace: bool) -> CreateView:
    view_name, column_names = reader.read_table_name(), _read_column_names(reader)
    reader.expect_word("as")
    sql = _get_text(tokens, text) if (tokens := reader.remaining_tokens) else ""
    check_limit("the length of a view's query", len(sql), MAX_VIEW_SQL_LENGTH)
    _parse_inner_query(tokens, text, None)
    return CreateView(view_name, sql, column_names, may_replace)


def _parse_create_table_as(reader: TokenReader, text: str, parameters: Parameters) -> CreateTableAs:
    if_not_exists = reader.accept_words("if", "not", "exists")
    table_name, column_names = reader.read_table_name(), _read_column_names(reader)
    options = read_options(reader) if reader.accept_words("with") else {}
    reader.expect_word("as")
    tokens = reader.remaining_tokens
    has_data = not TokenReader(tokens[-3:]).accept_words("with", "no", "data")
    suffix_length = 2 * TokenReader(tokens[-2:]).accept_words("with", "data") if has_data else 3
    select = _parse_inner_query(tokens[: len(tokens) - suffix_length], text, parameters)
    if column_names:
        query = select_all_columns(FromItem(table_name, (select.query,), column_names=column_names))
        select = replace(select, query=replace(query, table_names=select.query.table_names))
    return CreateTableAs(table_name, select, options, if_not_exists, has_data)


def _has_query(tokens: list[Token]) -> bool:
    depth = 0
    for token in tokens:
        depth += (token.token_type is TokenType.L_PAREN) - (token.token_type is TokenType.R_PAREN)
        if depth == 0 and token.token_type is TokenType.ALIAS:
            return True
    return False


def parse_creation(tokens: list[Token], text: str, parameters: Parameters) -> CreateView | CreateTableAs | None:
    """Return None for a CREATE statement of another kind."""
    reader = TokenReader(tokens[1:])
    may_replace = reader.accept_words("or", "replace")
    if reader.accept_words("view"):
        return _parse_create_view(reader, text, may_replace)
    if may_replace:
        raise DraftmarkError(ErrorCode.UNSUPPORTED, "CREATE OR REPLACE is supported only for a VIEW")
    return (
        _parse_create_table_as(reader, text, parameters)
        if reader.accept_words("table") and _has_query(tokens)
        else None
    )
