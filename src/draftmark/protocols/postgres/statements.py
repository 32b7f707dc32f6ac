"""Splitting of SQL text into statements and at parameter placeholders, by PostgreSQL's lexical rules."""

import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.frontend import MAX_MESSAGE_BYTES

MAX_STATEMENT_COUNT = 1_000
MAX_PLACEHOLDER_COUNT = 65_535

_TOKEN = re.compile(
    r"""(?=[-/'"$;])(?:
        (?P<comment>--[^\n\r]*) | (?P<block_comment>/\*) | (?P<end>;)
      | (?P<quoted>(?<=[eE])(?<![\w$][eE])'(?:[^'\\]++|\\.|'')*+' | '[^']*+' | "[^"]*+")
      | (?<![\w$])\$(?P<placeholder>[0-9]{1,9})
      | (?P<dollar_quote>(?<![\w$])\$(?:[^\W\d]\w*+)?\$)
      | (?P<unterminated>['"]))""",
    re.VERBOSE | re.DOTALL,
)
_COMMENT_DELIMITER = re.compile(r"/\*|\*/")
_KEYWORD = re.compile(r"[\s(]*+([a-zA-Z]*)")


@dataclass(frozen=True, slots=True)
class Statement:
    """A statement without its comments. Placeholder i lies between fragments i and i + 1."""

    fragments: tuple[str, ...]
    parameter_indices: tuple[int, ...]

    @property
    def keyword(self) -> str:
        match = _KEYWORD.match(self.fragments[0])
        return match[1].lower() if match else ""

    @property
    def parameter_count(self) -> int:
        return max(self.parameter_indices, default=-1) + 1

    def bind_parameters(self, literals: Sequence[str]) -> str:
        """Return the text with each placeholder replaced by its SQL literal."""
        if self.parameter_count > len(literals):
            raise PostgresError(SqlState.UNDEFINED_PARAMETER, f"there is no parameter ${self.parameter_count}")
        if sum(len(literals[index]) for index in self.parameter_indices) > MAX_MESSAGE_BYTES:
            raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, f"the parameters exceed {MAX_MESSAGE_BYTES} bytes")
        # The spaces keep a literal from joining the token before it, such as the E of an escape string.
        pairs = zip(self.parameter_indices, self.fragments[1:], strict=True)
        return (self.fragments[0] + "".join(f" {literals[index]} {fragment}" for index, fragment in pairs)).strip()


def split_statements(sql: str) -> list[Statement]:
    """Return the statements of `sql` that are not empty."""
    statements = []
    fragments: list[list[str]] = [[]]
    indices: list[int] = []
    for kind, text in _scan_tokens(sql):
        if kind == "text":
            fragments[-1].append(text)
        elif kind == "placeholder":
            if not 1 <= int(text) <= MAX_PLACEHOLDER_COUNT or len(indices) == MAX_PLACEHOLDER_COUNT:
                raise PostgresError(
                    SqlState.UNDEFINED_PARAMETER, f"there is no parameter ${text}, or there are too many"
                )
            indices.append(int(text) - 1)
            fragments.append([])
        else:
            statement = Statement(tuple(map("".join, fragments)), tuple(indices))
            if indices or statement.fragments[0].strip():
                statements.append(statement)
            if len(statements) > MAX_STATEMENT_COUNT:
                message = f"a query may hold at most {MAX_STATEMENT_COUNT} statements"
                raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, message)
            fragments, indices = [[]], []
    return statements


def _scan_tokens(sql: str) -> Iterator[tuple[str, str]]:
    """Yield ("text", SQL), ("placeholder", number) and ("end", "") in order. A comment becomes a space."""
    text_start = offset = 0
    while match := _TOKEN.search(sql, offset):
        kind, offset = match.lastgroup, match.end()
        if kind == "dollar_quote":
            offset = sql.find(match[0], offset) + len(match[0])
        if kind == "unterminated" or offset < match.end():
            raise PostgresError(SqlState.SYNTAX_ERROR, f"unterminated quoted string at character {match.start() + 1}")
        if kind in ("quoted", "dollar_quote"):
            continue
        yield "text", sql[text_start : match.start()]
        if kind == "block_comment":
            offset = _skip_block_comment(sql, offset)
        yield (kind, match[kind]) if kind in ("placeholder", "end") else ("text", " ")
        text_start = offset
    yield "text", sql[text_start:]
    yield "end", ""


def _skip_block_comment(sql: str, offset: int) -> int:
    depth = 1
    for match in _COMMENT_DELIMITER.finditer(sql, offset):
        depth += 1 if match[0] == "/*" else -1
        if depth == 0:
            return match.end()
    raise PostgresError(SqlState.SYNTAX_ERROR, "unterminated /* comment")
