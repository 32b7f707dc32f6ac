"""Changes to a query's tokens that keep sqlglot from reading them differently than PostgreSQL does."""

from fractions import Fraction
from itertools import pairwise

from sqlglot.tokens import Token, TokenType

from draftmark.errors import DraftmarkError, ErrorCode
from draftmark.sql.binding.functions import FUNCTION_NAMES
from draftmark.sql.binding.literals import normalize_unit, parse_number
from draftmark.sql.binding.window_functions import WINDOW_FUNCTION_NAMES
from draftmark.sql.parsing.tokens import DIALECT, QUOTED_TYPES, fold_identifier
from draftmark.sql.planning.measures import AGGREGATE_NAMES

FUNCTION_MARKER = "\0"  # Cannot occur in SQL text.
INTERVAL_MARKER = "\0 0 a 0 a"  # If an interval has exactly one number with a unit, sqlglot drops the rest of it.

SUPPORTED_FUNCTION_NAMES = FUNCTION_NAMES | AGGREGATE_NAMES | WINDOW_FUNCTION_NAMES
_INTERVAL_UNITS = ("microsecond", "millisecond", "second", "minute", "hour", "day", "week", "month", "quarter", "year")
_TRIM_FUNCTIONS = {"both": "btrim", "leading": "ltrim", "trailing": "rtrim"}


def _create_token(token_type: TokenType, text: str, neighbor: Token) -> Token:
    return Token(token_type, text, neighbor.line, neighbor.col, neighbor.start, neighbor.end)


def _split_arguments(tokens: list[Token], start: int) -> tuple[dict[str, list[Token]], int]:
    """Split the arguments that begin at `start` by the keyword before each. Also return the index of their end."""
    parts: dict[str, list[Token]] = {"": []}
    depth, keyword = 0, ""
    for index in range(start, len(tokens)):
        token = tokens[index]
        depth += (token.token_type is TokenType.L_PAREN) - (token.token_type is TokenType.R_PAREN)
        if depth < 0:
            return parts, index
        if depth == 0 and token.token_type in (TokenType.FROM, TokenType.FOR) and token.text.lower() not in parts:
            parts[keyword := token.text.lower()] = []
        else:
            parts[keyword].append(token)
    return {"": tokens[start:]}, len(tokens)


def _rewrite_keyword_arguments(tokens: list[Token]) -> None:
    """Turn substring(x FROM a FOR b) and trim(LEADING a FROM x) into plain calls."""
    for index in reversed(range(len(tokens) - 2)):
        token = tokens[index]
        if token.token_type is not TokenType.VAR or tokens[index + 1].token_type is not TokenType.L_PAREN:
            continue
        if (name := token.text.lower()) not in ("substring", "trim"):
            continue
        parts, end = _split_arguments(tokens, index + 2)
        first = parts.pop("")
        if name == "trim":
            side = first[0].text.lower() if first and first[0].token_type not in QUOTED_TYPES else ""
            token.text, first = _TRIM_FUNCTIONS.get(side, "btrim"), first[side in _TRIM_FUNCTIONS :]
            arguments = [*parts.values(), first] if first else [*parts.values()]
        else:
            parts = {"from": [_create_token(TokenType.NUMBER, "1", token)]} | parts if parts else {}
            arguments = [first, *parts.values()]
        if not all(arguments) or (name == "trim" and "for" in parts):
            raise DraftmarkError(ErrorCode.SYNTAX_ERROR, f"syntax error in the arguments of {name}()")
        comma = _create_token(TokenType.COMMA, ",", token)
        tokens[index + 2 : end] = [each for argument in arguments for each in (comma, *argument)][1:]


def _protect_function_names(tokens: list[Token]) -> None:
    """Make sqlglot parse the supported functions as anonymous calls; its own nodes rewrite or drop arguments."""
    for token, next_token in pairwise(tokens):
        if next_token.token_type is TokenType.L_PAREN:
            name = fold_identifier(token.text, token.token_type is TokenType.IDENTIFIER)
            if name in SUPPORTED_FUNCTION_NAMES and token.token_type is not TokenType.STRING:
                token.token_type, token.text = TokenType.VAR, FUNCTION_MARKER + name


def apply_interval_unit(amount: str, unit: str) -> str:
    """Return the text of INTERVAL 'amount' unit. Unlike a unit inside the string, this one discards smaller units."""
    unit = normalize_unit(unit)
    if unit == "year":  # The fraction is first rounded to months.
        return f"{int(Fraction(round(parse_number(amount) * 12), 12))} year"
    return f"{amount if unit == 'second' else int(parse_number(amount))} {unit}"


def _count_type_tokens(tokens: list[Token]) -> int:
    """Return the length of the type name with which `tokens` end, or 0."""
    count = 4 if [token.text.lower() for token in tokens[-2:]] == ["time", "zone"] else 1
    has_suffix = len(tokens) > 3 and tokens[-3].text.lower() in ("with", "without")
    is_type = (count == 1 or has_suffix) and tokens[-count].token_type in DIALECT.parser_class.TYPE_TOKENS
    return count if is_type else 0


def rewrite_tokens(tokens: list[Token]) -> list[Token]:
    """Also parenthesize each typed literal: sqlglot would apply the cast of TIMESTAMP '...'::date to the string."""
    _rewrite_keyword_arguments(tokens)
    _protect_function_names(tokens)
    output, pending = tokens[:1], tokens[:0:-1]
    while pending:
        token = pending.pop()
        if token.token_type is not TokenType.STRING or not (type_length := _count_type_tokens(output)):
            output.append(token)
            continue
        if output[-1].token_type is TokenType.INTERVAL:
            has_word = bool(pending) and pending[-1].token_type is not TokenType.IDENTIFIER
            if has_word and pending[-1].text.lower().removesuffix("s") in _INTERVAL_UNITS:
                token.text = apply_interval_unit(token.text, pending.pop().text)
            token.text += INTERVAL_MARKER
        output.insert(-type_length, _create_token(TokenType.L_PAREN, "(", token))
        output += (token, _create_token(TokenType.R_PAREN, ")", token))
    return output
