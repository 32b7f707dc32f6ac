"""Parsing of the statements that concern only the session: SET, SHOW, transaction control and the like."""

import re
from dataclasses import dataclass, field

from draftmark.catalog.schema import MAX_NAME_BYTES
from draftmark.protocols.postgres.errors import PostgresError, SqlState
from draftmark.protocols.postgres.settings import READ_ONLY_SETTING
from draftmark.protocols.postgres.statements import Statement


@dataclass(frozen=True)
class SetValues:
    tag: str
    values: dict[str, str | None]
    is_local: bool = False


@dataclass(frozen=True)
class ShowSetting:
    name: str


@dataclass(frozen=True)
class ControlTransaction:
    tag: str
    is_open: bool
    modes: dict[str, str | None] = field(default_factory=dict)  # Settings of the transaction.


@dataclass(frozen=True)
class ControlSavepoint:
    tag: str
    name: str


@dataclass(frozen=True)
class Deallocate:
    name: str | None


@dataclass(frozen=True)
class ResetAll:
    tag: str


Command = SetValues | ShowSetting | ControlTransaction | ControlSavepoint | Deallocate | ResetAll
_COMMAND_KEYWORDS = frozenset({"set", "show", "reset", "deallocate", "discard", "close", "unlisten"}).union(
    {"begin", "start", "commit", "end", "rollback", "abort", "savepoint", "release"}
)

_MAX_COMMAND_LENGTH = 200_000
_NAME = r'(?:[\w.]++|"[^"]++")'
_VALUE = re.compile(r"""'((?:[^']++|'')*+)'|"([^"]*+)"|([-+\w.$/]++)""")
_VALUES = rf"(?:{_VALUE.pattern})(?: ?, ?(?:{_VALUE.pattern}))*"
_MODES = (
    r"(?:(?:,? |,)(?:isolation level (?P<level>serializable|repeatable read|read (?:un)?committed)"
    r"|read (?P<access>only|write)|(?:not )?deferrable))*"
)
_ALIASES = {
    "time zone": "timezone",
    "transaction isolation level": "transaction_isolation",
    "names": "client_encoding",
    "schema": "search_path",
}
_GATEWAY_SHOW = re.compile(r"\s*show\s+(users|roles|queries)(?![\w.])", re.IGNORECASE)
_QUOTED_OR_SPACE = re.compile(r"""('[^']*'|"[^"]*")|\s+""")


def is_session_command(statement: Statement) -> bool:
    if statement.keyword == "show":
        return _GATEWAY_SHOW.match(statement.fragments[0]) is None
    return statement.keyword in _COMMAND_KEYWORDS


def parse_command(sql: str) -> Command:
    """Parse a statement for which `is_session_command` holds."""
    text = _QUOTED_OR_SPACE.sub(lambda match: match[1] or " ", sql) if len(sql) <= _MAX_COMMAND_LENGTH else ""

    def match_text(pattern: str) -> re.Match[str] | None:
        return re.fullmatch(pattern, text, re.IGNORECASE)

    if match := match_text(rf"(?P<tag>begin|start transaction)(?: work| transaction)?{_MODES}"):
        return ControlTransaction(match["tag"].upper(), is_open=True, modes=_collect_modes(match))
    if match := match_text(r"(?:(commit|end)|rollback|abort)(?: work| transaction)?"):
        return ControlTransaction("COMMIT" if match[1] else "ROLLBACK", is_open=False)
    if match := match_text(rf"(savepoint|release|rollback(?: work| transaction)? to)(?: savepoint)? ({_NAME})"):
        return ControlSavepoint(match[1].split()[0].upper(), _fold_name(match[2])[:MAX_NAME_BYTES])
    if match := match_text(rf"set (?P<session>session characteristics as )?transaction{_MODES}"):
        values = _collect_modes(match)
        if match["session"]:
            values |= {f"default_{name}": value for name, value in values.items()}
            values.pop(READ_ONLY_SETTING, None)
        return SetValues("SET", values, not match["session"])
    if match := match_text(
        rf"set (?:session |(?P<local>local) )?"
        rf"(?:(?P<name>{_NAME})(?: to | ?= ?)|(?P<alias>time zone|names|schema|role) )(?P<values>{_VALUES})"
    ):
        name = _resolve_name(match["name"] or match["alias"])
        is_default = match["values"].lower() == "default" or (name, match["values"].lower()) == ("timezone", "local")
        return SetValues(
            "SET", {name: None if is_default else _join_values(name, match["values"])}, bool(match["local"])
        )
    if match := match_text(r"(reset|discard) all"):
        return ResetAll("RESET" if match[1].lower() == "reset" else "DISCARD ALL")
    if match := match_text(rf"(show|reset) (time zone|transaction isolation level|{_NAME})"):
        name = _resolve_name(match[2])
        return ShowSetting(name) if match[1].lower() == "show" else SetValues("RESET", {name: None})
    if match := match_text(rf"deallocate (?:prepare )?(?:all|({_NAME}))"):
        return Deallocate(match[1] and _fold_name(match[1]))
    if match := match_text(rf"(close) all|unlisten (?:\*|{_NAME})"):  # There are no cursors or channels.
        return SetValues("CLOSE CURSOR ALL" if match[1] else "UNLISTEN", {})
    raise PostgresError(SqlState.SYNTAX_ERROR, f"invalid or unsupported session command: {sql[:200]}")


def _collect_modes(match: re.Match[str]) -> dict[str, str | None]:
    read_only = match["access"] and ("on" if match["access"].lower() == "only" else "off")
    values = {"transaction_isolation": match["level"], READ_ONLY_SETTING: read_only}
    return {name: value for name, value in values.items() if value}


def _fold_name(text: str) -> str:
    return text.strip('"') if text.startswith('"') else text.lower()


def _resolve_name(text: str) -> str:
    name = text.strip('"').lower()
    return _ALIASES.get(name, name)


def _spell_schema(match: re.Match[str]) -> str:
    """Each value of SET search_path is one identifier, also a string with a comma."""
    name = match[1].replace("''", "'") if match[1] is not None else _fold_name(match[0])
    return name if re.fullmatch(r"[a-z_][a-z0-9_]*", name) else '"' + name.replace('"', '""') + '"'


def _join_values(name: str, text: str) -> str:
    if name == "search_path":
        return ", ".join(map(_spell_schema, _VALUE.finditer(text)))
    value = ", ".join(match[match.lastindex or 0].replace("''", "'") for match in _VALUE.finditer(text))
    if name == "timezone" and re.fullmatch(r"[-+]?\d{1,2}", value):
        return f"UTC{-int(value):+}"  # A bare number counts hours east of Greenwich; a POSIX zone counts them west.
    return value
