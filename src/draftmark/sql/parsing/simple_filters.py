"""A recognizer for the commonest WHERE clause: comparisons of columns with literals, joined by AND.

It builds the same syntax tree as the general parser, several times faster, and declines any other text.
"""

import re
from collections.abc import Iterable
from decimal import Decimal
from functools import lru_cache
from typing import NamedTuple

from sqlglot.tokens import TokenType

from draftmark.column_types import TYPE_DESCRIPTIONS
from draftmark.sql.expressions import SqlType
from draftmark.sql.parsing.syntax import Literal, Name, Node, Operation
from draftmark.sql.parsing.tokens import DIALECT, fold_identifier

_MAX_COMPARISON_COUNT = 256
_FLAGS = re.ASCII | re.IGNORECASE
_STRING = r"'[^'\\\0\ud800-\udfff]*'"
_NUMBER = rf"-?\d{{1,30}}(?:\.\d{{1,30}})?|{_STRING}::(?:INT[248]|FLOAT[48]|NUMERIC)"  # The latter is a parameter.
_LITERAL = rf"{_NUMBER}|(?:(?:TIMESTAMPTZ|TIMESTAMP|DATE) )?{_STRING}"
_LITERAL_LIST = rf"(?:\s*(?:{_LITERAL})\s*,)*+\s*(?:{_LITERAL})\s*"
_IDENTIFIER = r'[a-z_]\w*|"\w+"'
_LITERAL_PATTERN = re.compile(_LITERAL, _FLAGS)
_STRING_LIST_PATTERN = re.compile(r"(?:[\s,]*+'[^']*+')++\s*", _FLAGS)
_INTEGER_LIST_PATTERN = re.compile(r"[\s,\d]*", _FLAGS)
_WHERE_PATTERN = re.compile(r".*\sWHERE\s+", _FLAGS | re.DOTALL)
_COMPARISON_PATTERN = re.compile(
    rf"(?:({_IDENTIFIER})\.)?({_IDENTIFIER})"
    rf"(?:\s*(<=|>=|<>|!=|[=<>])\s*({_LITERAL})"
    rf"|\s+BETWEEN\s+({_LITERAL})\s+AND\s+({_LITERAL})"
    rf"|\s+IN\s*\(({_LITERAL_LIST})\)"
    rf"|\s*=\s*ANY\s*\(\s*ARRAY\[({_LITERAL_LIST})\]\s*\))"
    r"(?:\s+(AND)\s+|(?=\s+(?:GROUP|HAVING|ORDER|LIMIT)\s|[\s;]*\Z))",
    _FLAGS,
)
_CAST_TYPES = {item.name: Literal(item.value) for item in (SqlType.TIMESTAMPTZ, SqlType.TIMESTAMP, SqlType.DATE)}
_CAST_TYPES |= {item.postgres_name.upper(): Literal(name.value) for name, item in TYPE_DESCRIPTIONS.items()}


class SimpleFilter(NamedTuple):
    """`condition` is the syntax tree of text[start:end]."""

    start: int
    end: int
    condition: Node


def find_simple_filter(text: str) -> SimpleFilter | None:
    """Match what follows the last word WHERE. The caller must check that it is not in a string, comment or subquery."""
    if (where := _WHERE_PATTERN.match(text)) is None:
        return None
    comparisons: list[Node] = []
    position = where.end()
    while len(comparisons) < _MAX_COMPARISON_COUNT and (match := _COMPARISON_PATTERN.match(text, position)):
        qualifier, name, operator, operand, low, high, members, elements, connector = match.groups()
        if (column := _convert_column(qualifier, name)) is None:
            break
        if operator:
            comparison = Operation("<>" if operator == "!=" else operator, (column, _convert_literal(operand)))
        elif members or elements:
            comparison = Operation("in" if members else "any", (column, *_convert_list(members or elements)))
        else:
            comparison = Operation("between", (column, _convert_literal(low), _convert_literal(high)))
        comparisons.append(comparison)
        position = match.end()
        if not connector:
            condition = Operation("and", tuple(comparisons)) if len(comparisons) > 1 else comparison
            return SimpleFilter(where.end(), position, condition)
    return None


@lru_cache(1024)
def _convert_column(qualifier: str | None, name: str) -> Name | None:
    """Return None if a part is a word that the general parser may read as something other than an identifier."""
    parts = []
    for part in filter(None, (name, qualifier)):
        is_quoted = part[0] == '"'
        if not is_quoted and (
            DIALECT.tokenize(part)[0].token_type is not TokenType.VAR
            or part.upper() in DIALECT.parser_class.NO_PAREN_FUNCTION_PARSERS
        ):
            return None
        parts.append(fold_identifier(part.strip('"'), is_quoted))
    return Name(*parts)


def _convert_list(text: str) -> Iterable[Node]:
    if _STRING_LIST_PATTERN.fullmatch(text):
        return map(Literal, text.split("'")[1::2])
    if _INTEGER_LIST_PATTERN.fullmatch(text):
        return map(Literal, map(int, text.split(",")))
    return map(_convert_literal, _LITERAL_PATTERN.findall(text))


def _convert_literal(text: str) -> Node:
    if "'" not in text:
        number = Literal((Decimal if "." in text else int)(text.removeprefix("-")))
        return Operation("negate", (number,)) if text[0] == "-" else number
    prefix, string, suffix = text.split("'")
    type_name = (prefix[:-1] or suffix[2:]).upper()
    return Operation("cast", (Literal(string), _CAST_TYPES[type_name])) if type_name else Literal(string)
