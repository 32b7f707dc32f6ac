"""The only calls of sqlglot's tokenizer and parser on users' SQL, within the limits on its length and nesting."""

import logging
from itertools import pairwise
from typing import ClassVar

import pgparse
from sqlglot import exp
from sqlglot.dialects.postgres import Postgres
from sqlglot.errors import ParseError, TokenError
from sqlglot.tokens import Token, TokenType

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.parsing.comments import blank_comments

MAX_SQL_LENGTH = 1_000_000
MAX_TOKEN_COUNT = 100_000
MAX_NESTING_DEPTH = 48

STRING_TYPES = frozenset({TokenType.STRING, TokenType.BYTE_STRING, TokenType.HEREDOC_STRING})
QUOTED_TYPES = STRING_TYPES | {TokenType.IDENTIFIER}

DIALECT = Postgres()
# The server states version 15, in which E'\v' is the letter.
DIALECT.UNESCAPED_SEQUENCES = DIALECT.UNESCAPED_SEQUENCES | {"\\v": "v"}

logging.getLogger("sqlglot").disabled = True  # Its warnings quote the statement, which may hold a password.

# Literal lists may be long. Any other token can cost a level of recursion in sqlglot's compiled parser.
_MAX_OPERATOR_COUNT = 10_000
# sqlglot backtracks exponentially on input such as date(date(date(...))). Discarded nodes count toward its limit.
_MAX_NODES_PER_OPERATOR = 8
_MAX_TOKEN_VISIT_COUNT = 3 * MAX_TOKEN_COUNT
_MAX_JOIN_COUNT = 64
# Past these, malformed input could overflow sqlglot's stack, or make it backtrack for seconds without building a node.
_MAX_UNCHECKED_OPERATOR_COUNT, _MAX_UNCHECKED_DEPTH = 1000, 8
_REVISITING_FUNCTIONS = {*DIALECT.parser_class.FUNCTIONS, *DIALECT.parser_class.FUNCTION_PARSERS}
_REVISITING_FUNCTIONS -= {"AND", "OR", "CASE", "CAST", "EXTRACT"}
_OPERAND_TYPES = frozenset(
    {TokenType.STRING, TokenType.NUMBER, TokenType.COMMA, TokenType.VAR, TokenType.IDENTIFIER, TokenType.DOT}
)
_CLOSING_TYPES = {
    TokenType.L_PAREN: TokenType.R_PAREN,
    TokenType.L_BRACKET: TokenType.R_BRACKET,
    TokenType.L_BRACE: TokenType.R_BRACE,
    TokenType.CASE: TokenType.END,
}
_LIST_START_TYPES = frozenset({TokenType.L_PAREN, TokenType.L_BRACKET})
_LIST_END_TYPES = frozenset({TokenType.COMMA, TokenType.R_PAREN, TokenType.FROM, TokenType.SEMICOLON})
_ASCII_LOWERCASE = str.maketrans("ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz")


class _Tokenizer(Postgres.Tokenizer):
    # After BEGIN or a semicolon, sqlglot recurses at each word such as SHOW, until its stack overflows.
    COMMAND_PREFIX_TOKENS: ClassVar[set[TokenType]] = set()


def fold_identifier(text: str, is_quoted: bool) -> str:
    """PostgreSQL folds only the ASCII letters of an unquoted identifier."""
    if is_quoted:
        return text
    return text.lower() if text.isascii() else text.translate(_ASCII_LOWERCASE)


def check_schema_name(name: str) -> None:
    if name != "public":
        raise DraftmarkError(ErrorCode.UNKNOWN_TABLE, f'schema "{name}" does not exist; every table is in "public"')


def check_limit(description: str, value: int, limit: int) -> None:
    if value > limit:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{description} is {value:,}, over the limit of {limit:,}")


def build_nesting_error() -> DraftmarkError:
    return DraftmarkError(ErrorCode.LIMIT_EXCEEDED, "the statement is nested too deeply")


def _measure_depth(operator_types: list[TokenType]) -> int:
    closing_types: list[TokenType] = []
    max_depth = 0
    for token_type in operator_types:
        if token_type in _CLOSING_TYPES:
            closing_types.append(_CLOSING_TYPES[token_type])
            max_depth = max(max_depth, len(closing_types))
        elif closing_types and token_type is closing_types[-1]:  # Elsewhere, END can be a name.
            closing_types.pop()
    return max_depth


def check_structure(tokens: list[Token]) -> None:
    check_limit("the statement's token count", len(tokens), MAX_TOKEN_COUNT)
    token_types = [token.token_type for token in tokens]
    operator_types = [token_type for token_type in token_types if token_type not in _OPERAND_TYPES]
    check_limit("the statement's keyword and operator count", len(operator_types), _MAX_OPERATOR_COUNT)
    check_limit("the statement's nesting depth", _measure_depth(operator_types), MAX_NESTING_DEPTH)
    if TokenType.SEMICOLON in operator_types:
        raise DraftmarkError(ErrorCode.UNSUPPORTED, "multiple statements in one request are not supported")
    # sqlglot skips empty list items, which would hide a missing expression.
    for token_type, next_type in pairwise([*token_types, TokenType.SEMICOLON]):
        if token_type is TokenType.COMMA and next_type in _LIST_END_TYPES:
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: a comma is not followed by a list item")
        if next_type is TokenType.COMMA and token_type in _LIST_START_TYPES:
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: a comma does not follow a list item")


def tokenize_statement(text: str) -> list[Token]:
    """Return the tokens of exactly one statement, without trailing semicolons."""
    check_structure(tokens := tokenize_text(text))
    return tokens


def tokenize_text(text: str) -> list[Token]:
    """The caller must apply `check_structure` to the tokens that it parses."""
    check_limit("the SQL text's length", len(text), MAX_SQL_LENGTH)
    if "\0" in text or not (text.isascii() or text.encode(errors="replace").decode() == text):
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "the SQL text contains a NUL character or invalid Unicode")
    try:
        # sqlglot ends some nested comments too early or too late.
        tokens = _Tokenizer(DIALECT).tokenize(blank_comments(text))
    except TokenError:
        # sqlglot's message quotes the text, which may hold a password.
        message = "syntax error: a quoted string, quoted identifier or comment is malformed or unterminated"
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, message) from None
    if "{#" in text and any(token.comments for token in tokens):  # sqlglot skips Jinja's comments.
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, 'syntax error at or near "{"')
    while tokens and tokens[-1].token_type is TokenType.SEMICOLON:
        tokens.pop()
    if not tokens:
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "the SQL text contains no statement")
    return tokens


def check_postgres_syntax(text: str) -> None:
    """Raise unless PostgreSQL's own parser accepts `text`. sqlglot's skips much that it cannot use."""
    try:
        pgparse.fingerprint(text)  # Unlike `parse`, it does not recurse through a deep tree.
    except pgparse.PGQueryError as error:
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, error.message[:200]) from None


def _count_token_visits(tokens: list[Token]) -> int:
    """sqlglot may read the arguments of a type name twice, or copy those of a function. Its limit counts neither."""
    factors, visit_count = [1], 0
    for previous, token in pairwise(tokens):
        if token.token_type in (TokenType.L_PAREN, TokenType.L_BRACKET):
            is_type = previous.token_type in DIALECT.parser_class.TYPE_TOKENS
            factors.append(factors[-1] << (is_type or previous.text.upper() in _REVISITING_FUNCTIONS))
        elif token.token_type in (TokenType.R_PAREN, TokenType.R_BRACKET) and len(factors) > 1:
            factors.pop()
        visit_count += factors[-1]
    return visit_count


def parse_tokens(tokens: list[Token], text: str, original_text: str = "") -> exp.Expr:
    """Parse the result of `tokenize_statement(text)`. Pass `original_text` if `text` was rewritten for sqlglot."""
    operator_types = [token.token_type for token in tokens if token.token_type not in _OPERAND_TYPES]
    check_limit("the number of joins", operator_types.count(TokenType.JOIN), _MAX_JOIN_COUNT)
    if _count_token_visits(tokens) > _MAX_TOKEN_VISIT_COUNT:
        raise build_nesting_error()
    if len(operator_types) > _MAX_UNCHECKED_OPERATOR_COUNT or _measure_depth(operator_types) > _MAX_UNCHECKED_DEPTH:
        check_postgres_syntax(original_text or text)
    parser = DIALECT.parser(max_nodes=_MAX_NODES_PER_OPERATOR * len(operator_types) + 2 * len(tokens) + 64)
    try:
        tree = parser.parse(tokens, text)[0]
        assert tree is not None
        return tree
    except ParseError as error:
        details = error.errors[0] if error.errors else {}
        if not details.get("highlight") or "Maximum" in str(details.get("description")):
            raise build_nesting_error() from None
        message = f'syntax error at or near "{details["highlight"][:80]}" (line {details["line"]})'
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, message) from None
    except (ValueError, TypeError, AttributeError, IndexError, KeyError, AssertionError):
        # sqlglot's builders raise these on some malformed calls.
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: an expression is malformed") from None
