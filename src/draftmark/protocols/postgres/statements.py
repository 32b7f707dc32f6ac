"""Splitting of SQL text into statements and at parameter placeholders, by PostgreSQL's lexical rules."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field

from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.frontend import MAX_MESSAGE_BYTES
from draftmark.sql.parsing.comments import WHITE_SPACE, scan_text

MAX_STATEMENT_COUNT = 1_000
MAX_PLACEHOLDER_COUNT = 65_535

_KEYWORD = re.compile(r"[\s(]*+([a-zA-Z]*)")


@dataclass(frozen=True, slots=True)
class Statement:
    """A statement without its comments. Placeholder i lies between fragments i and i + 1."""

    fragments: tuple[str, ...]
    parameter_indices: tuple[int, ...]
    keyword: str = field(init=False)

    def __post_init__(self) -> None:
        match = _KEYWORD.match(self.fragments[0])
        object.__setattr__(self, "keyword", match[1].lower() if match else "")

    @property
    def parameter_count(self) -> int:
        return max(self.parameter_indices, default=-1) + 1

    def bind_parameters(self, literals: Sequence[str]) -> str:
        """Return the text with each placeholder replaced by its SQL literal."""
        if not self.parameter_indices:
            return self.fragments[0].strip(WHITE_SPACE)
        if self.parameter_count > len(literals):
            raise PostgresError(SqlState.UNDEFINED_PARAMETER, f"there is no parameter ${self.parameter_count}")
        check_parameter_length(sum(len(literals[index]) for index in self.parameter_indices))
        # The spaces keep a literal from joining the token before it, such as the E of an escape string.
        pairs = zip(self.parameter_indices, self.fragments[1:], strict=True)
        text = self.fragments[0] + "".join(f" {literals[index]} {fragment}" for index, fragment in pairs)
        return text.strip(WHITE_SPACE)


def check_parameter_length(length: int) -> None:
    if length > MAX_MESSAGE_BYTES:
        message = f"the parameters exceed {MAX_MESSAGE_BYTES} bytes once they are written as SQL literals"
        raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, message)


def split_statements(sql: str) -> list[Statement]:
    """Return the statements of `sql` that are not empty."""
    statements = []
    fragments: list[list[str]] = [[]]
    indices: list[int] = []
    for kind, text in scan_text(sql):
        if kind in ("text", "comment"):
            fragments[-1].append(text if kind == "text" else " ")
        elif kind == "placeholder":
            if not 1 <= int(text[1:]) <= MAX_PLACEHOLDER_COUNT or len(indices) == MAX_PLACEHOLDER_COUNT:
                raise PostgresError(
                    SqlState.UNDEFINED_PARAMETER, f"there is no parameter {text}, or there are too many"
                )
            indices.append(int(text[1:]) - 1)
            fragments.append([])
        else:
            statement = Statement(tuple(map("".join, fragments)), tuple(indices))
            if indices or statement.fragments[0].strip(WHITE_SPACE):
                statements.append(statement)
            if len(statements) > MAX_STATEMENT_COUNT:
                message = f"a query may hold at most {MAX_STATEMENT_COUNT} statements"
                raise PostgresError(SqlState.PROGRAM_LIMIT_EXCEEDED, message)
            fragments, indices = [[]], []
    return statements
