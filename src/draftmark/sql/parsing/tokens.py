"""Tokenization of a statement, within the limits on its length and nesting."""

from itertools import pairwise

from sqlglot.dialects.postgres import Postgres
from sqlglot.errors import TokenError
from sqlglot.tokens import Token, TokenType

from draftmark.errors import DraftmarkError, ErrorCode

MAX_SQL_LENGTH = 1_000_000
MAX_TOKEN_COUNT = 100_000
MAX_NESTING_DEPTH = 48

DIALECT = Postgres()

# Literal lists may be long. Any other token can cost a level of recursion in sqlglot's compiled parser.
_MAX_OPERATOR_COUNT = 10_000
_OPERAND_TYPES = frozenset(
    {TokenType.STRING, TokenType.NUMBER, TokenType.COMMA, TokenType.VAR, TokenType.IDENTIFIER, TokenType.DOT}
)
_DEPTH_CHANGES = {
    **dict.fromkeys((TokenType.L_PAREN, TokenType.L_BRACKET, TokenType.L_BRACE, TokenType.CASE), 1),
    **dict.fromkeys((TokenType.R_PAREN, TokenType.R_BRACKET, TokenType.R_BRACE, TokenType.END), -1),
}
_LIST_END_TYPES = frozenset({TokenType.COMMA, TokenType.R_PAREN, TokenType.FROM, TokenType.SEMICOLON})
_ASCII_LOWERCASE = str.maketrans("ABCDEFGHIJKLMNOPQRSTUVWXYZ", "abcdefghijklmnopqrstuvwxyz")


def fold_identifier(text: str, is_quoted: bool) -> str:
    """PostgreSQL folds only the ASCII letters of an unquoted identifier."""
    if is_quoted:
        return text
    return text.lower() if text.isascii() else text.translate(_ASCII_LOWERCASE)


def check_limit(description: str, value: int, limit: int) -> None:
    if value > limit:
        raise DraftmarkError(ErrorCode.LIMIT_EXCEEDED, f"{description} is {value:,}, over the limit of {limit:,}")


def _check_structure(tokens: list[Token]) -> None:
    check_limit("the statement's token count", len(tokens), MAX_TOKEN_COUNT)
    token_types = [token.token_type for token in tokens]
    operator_types = [token_type for token_type in token_types if token_type not in _OPERAND_TYPES]
    check_limit("the statement's keyword and operator count", len(operator_types), _MAX_OPERATOR_COUNT)
    depth = max_depth = 0
    for change in filter(None, map(_DEPTH_CHANGES.get, operator_types)):
        depth = max(depth + change, 0)
        max_depth = max(max_depth, depth)
    check_limit("the statement's nesting depth", max_depth, MAX_NESTING_DEPTH)
    if TokenType.SEMICOLON in operator_types:
        raise DraftmarkError(ErrorCode.UNSUPPORTED, "multiple statements in one request are not supported")
    # sqlglot skips empty list items, which would hide a missing expression.
    for token_type, next_type in pairwise([*token_types, TokenType.SEMICOLON]):
        if token_type is TokenType.COMMA and next_type in _LIST_END_TYPES:
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "syntax error: a comma is not followed by a list item")


def tokenize_statement(text: str) -> list[Token]:
    """Return the tokens of exactly one statement, without trailing semicolons."""
    check_limit("the SQL text's length", len(text), MAX_SQL_LENGTH)
    if "\0" in text or not (text.isascii() or text.encode(errors="replace").decode() == text):
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "the SQL text contains a NUL character or invalid Unicode")
    try:
        tokens = DIALECT.tokenize(text)
    except TokenError:
        # sqlglot's message quotes the text, which may hold a password.
        message = "syntax error: a quoted string, quoted identifier or comment is malformed or unterminated"
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, message) from None
    while tokens and tokens[-1].token_type is TokenType.SEMICOLON:
        tokens.pop()
    if not tokens:
        raise DraftmarkError(ErrorCode.SYNTAX_ERROR, "the SQL text contains no statement")
    _check_structure(tokens)
    return tokens
