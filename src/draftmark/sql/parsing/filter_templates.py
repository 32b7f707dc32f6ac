"""Parses a WHERE clause from cached templates of its conjuncts.

Filters combine too freely to be cached whole, but their conjuncts repeat once the literals are removed. The general
parser reads each such shape once, with markers as its literals, and a statement only fills in its own.
"""

import re
from collections.abc import Iterator
from decimal import Decimal
from functools import lru_cache
from itertools import count
from typing import Any, NamedTuple

from draftmark.errors import DraftmarkError
from draftmark.sql.parsing.query_statements import parse_select
from draftmark.sql.parsing.statements import MAX_TEMPLATE_COUNT
from draftmark.sql.parsing.syntax import Literal, Name, Node, Operation
from draftmark.sql.parsing.tokens import tokenize_statement

FILTER_MARKER = "\1"  # Marks the identifiers and strings of templates. A statement that contains it has no template.

_MAX_CONJUNCT_COUNT = 256
_MAX_SHAPE_LENGTH = 160
_MAX_MEMBER_SHAPE_COUNT = 8
_MAX_JOINED_PART_COUNT = 3  # Of a conjunct that itself contains AND.
_FIRST_NUMBER_MARKER = 10**40  # Longer than any number that a shape can contain.
_STRING, _NUMBER = 0, 1

_FLAGS = re.ASCII | re.IGNORECASE
_CLAUSE_END = r"(?:GROUP|HAVING|ORDER|LIMIT)\s"
_CLAUSE_PATTERN = re.compile(
    rf"(?>.*\sWHERE\s++)((?:[^\s';]++|'[^'\\\0\ud800-\udfff]*+'|\s++(?!{_CLAUSE_END}|;|\Z))++)"
    rf"(?=\s+{_CLAUSE_END}|[\s;]*\Z)",
    _FLAGS | re.DOTALL,
)
_NUMBER_PATTERN = re.compile(r'(\d(?<![\w."]\d)\d{0,29}+(?:\.\d{1,30}+)?+)(?![\w.])', re.ASCII)
_CONNECTOR_PATTERN = re.compile(r"\sAND\s", _FLAGS)
# Nothing that changes how later text is tokenized: no comment, no prefix of a string and no other kind of quotes.
_SHAPE_PATTERN = re.compile(
    r"""(?!.*\d{31})(?:(?<![\w'])''|"\w+"|-(?!-)|/(?!\*)|[\w\s.,:()\[\]<>=!+*%|])++""", re.ASCII | re.DOTALL
)
_LIST_PATTERN = re.compile(r"([^(\[]+(?:\(|\(\s*ARRAY\[))([^()\[\]]+)(\)|\]\s*\))\s*", _FLAGS)

# A template is a node without literals, _STRING or _NUMBER for the next literal of that kind, or (operator, arguments).
_Template = Any


class ParsedFilter(NamedTuple):
    """`condition` is the syntax tree of text[start:end]."""

    start: int
    end: int
    condition: Node


def _replace_markers(node: Node, markers: tuple[list[Literal], list[Literal]]) -> _Template:
    """Remove the markers of each kind from the end of its list. Raise ValueError for a node that a template lacks."""
    if type(node) is Operation:
        return node.name, [_replace_markers(argument, markers) for argument in node.arguments]
    if type(node) not in (Name, Literal):
        raise ValueError
    for kind, pending in enumerate(markers):
        if pending and repr(node) == repr(pending[-1]):  # A Decimal can equal an integer marker.
            pending.pop()
            return kind
    return node


@lru_cache(MAX_TEMPLATE_COUNT)
def _parse_shape(shape: str) -> _Template | None:
    """`shape` has '' and 0 as its literals. Return None unless it is a whole conjunct that keeps them in order."""
    if not _SHAPE_PATTERN.fullmatch(shape):
        return None
    numbers = count(_FIRST_NUMBER_MARKER)
    text = _NUMBER_PATTERN.sub(lambda _: str(next(numbers)), shape)
    strings = [f"{FILTER_MARKER}Marker{index}" for index in range(shape.count("''"))]
    text = text.replace("''", "'{}'").format(*strings)
    text = f'SELECT 1 WHERE "{FILTER_MARKER}" AND {text} AND "{FILTER_MARKER}"'
    number_markers = [Literal(number) for number in reversed(range(_FIRST_NUMBER_MARKER, next(numbers)))]
    markers = [Literal(string) for string in reversed(strings)], number_markers
    try:
        match parse_select(tokenize_statement(text), text).query.where:
            case Operation("and", (first, Name() | Operation() as node, last)) if first == last == Name(FILTER_MARKER):
                template = _replace_markers(node, markers)
                return None if any(markers) else template
    except (DraftmarkError, ValueError):
        pass
    return None


def _find_template(shape: str) -> _Template | None:
    if len(shape) <= _MAX_SHAPE_LENGTH:
        return _parse_shape(shape)
    if not (match := _LIST_PATTERN.fullmatch(shape)):
        return None
    # The members of a long list are parsed one at a time.
    members = [member.strip() for member in match[2].split(",")]
    templates: dict[str, _Template] = {}
    for member in dict.fromkeys(members):
        if (
            len(single_shape := f"{match[1]}{member}{match[3]}") > _MAX_SHAPE_LENGTH
            or len(templates) > _MAX_MEMBER_SHAPE_COUNT
        ):
            return None
        match _parse_shape(single_shape):
            case ("in" | "any" as operator, [Name() as column, template]):
                templates[member] = template
            case _:
                return None
    return operator, [column, *map(templates.__getitem__, members)]


def _fill_template(template: _Template, literals: tuple[Iterator[Node], Iterator[Node]]) -> Node:
    arguments = [
        next(literals[item]) if type(item) is int else _fill_template(item, literals) if type(item) is tuple else item
        for item in template[1]
    ]
    return Operation(template[0], tuple(arguments))


def parse_filter(text: str) -> ParsedFilter | None:
    """Parse what follows the last word WHERE. The caller must check that it is not in a string, comment or subquery."""
    if (clause := _CLAUSE_PATTERN.match(text)) is None:
        return None
    quoted_parts = clause[1].split("'")
    numbered_parts = _NUMBER_PATTERN.split("''".join(quoted_parts[::2]))
    shapes = _CONNECTOR_PATTERN.split("0".join(numbered_parts[::2]), _MAX_CONJUNCT_COUNT)
    templates, prefix, part_count = [], "", 0
    for shape in shapes:
        if (template := _find_template(prefix + shape)) is not None:
            templates.append(template)
            prefix, part_count = "", 0
        elif (part_count := part_count + 1) < _MAX_JOINED_PART_COUNT:
            prefix += f"{shape} AND "
        else:
            return None
    if prefix:
        return None
    numbers = [Literal(Decimal(number) if "." in number else int(number)) for number in numbered_parts[1::2]]
    condition = _fill_template(("and", templates), (map(Literal, quoted_parts[1::2]), iter(numbers)))
    assert type(condition) is Operation
    return ParsedFilter(*clause.span(1), condition if len(templates) > 1 else condition.arguments[0])
