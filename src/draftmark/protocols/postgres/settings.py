"""Run-time parameters: those that clients expect of PostgreSQL, and the request fields as draftmark.*."""

import re
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from functools import partial
from typing import NamedTuple

from draftmark.errors import DraftmarkError
from draftmark.gateway.api import QueryRequest, UserSettings
from draftmark.gateway.request_settings import (
    PREFIX,
    QUOTA_NAMES,
    SETTING_NAMES,
    normalize_setting,
    parse_request_fields,
)
from draftmark.ingest.keys import check_idempotency_key
from draftmark.protocols.postgres.errors import PostgresError, SqlState, convert_error
from draftmark.protocols.postgres.parameters import BOOLEAN_SPELLINGS
from draftmark.sql.time_zones import normalize_time_zone

SERVER_VERSION = "15.0"
MAX_VALUE_LENGTH = 100_000
READ_ONLY_SETTING = "transaction_read_only"
IDEMPOTENCY_KEY_SETTING = "draftmark.idempotency_key"

_ALLOW_WIDE_SETTING = "draftmark.allow_wide"
_DURATION = re.compile(r"(\d{1,9})\s*(ms|s|min|h|d)?")
_SCHEMA_NAME = re.compile(r'"((?:[^"]++|"")*+)"|([^\s,"][^\s,]*+)', re.ASCII)
_SCHEMA_LIST = re.compile(rf"\s*+(?:(?:{_SCHEMA_NAME.pattern})\s*+(?:,\s*+(?!\Z)|\Z))*+", re.ASCII)
_UNIT_MS = {"ms": 1, "s": 1_000, "min": 60_000, "h": 3_600_000, "d": 86_400_000}


def _parse_duration_ms(text: str) -> int:
    match = _DURATION.fullmatch(text.strip())
    if match is None:
        raise ValueError("expected a duration, such as 500ms or 30s")
    return int(match[1]) * _UNIT_MS[match[2] or "ms"]


def _normalize_duration(text: str) -> str:
    _parse_duration_ms(text)
    return text.strip()


def _normalize_boolean(text: str) -> str:
    if text.lower() not in BOOLEAN_SPELLINGS:
        raise ValueError("expected on or off")
    return "on" if BOOLEAN_SPELLINGS[text.lower()] else "off"


def _normalize_date_style(text: str) -> str:
    if not set(text.upper().replace(",", " ").split()) <= {"ISO", "MDY", "DMY", "YMD"}:
        raise ValueError("only the ISO style is supported")
    return "ISO, MDY"


def _normalize_encoding(text: str) -> str:
    name = text.upper().strip("'").replace("-", "").replace("UNICODE", "UTF8")
    if name not in ("UTF8", "SQL_ASCII"):  # As in PostgreSQL, SQL_ASCII means no conversion.
        raise ValueError("only UTF8 is supported")
    return name


def _spell_time_zone(text: str) -> str:
    """PostgreSQL reports a POSIX offset in upper case, and JDBC takes any other spelling for UTC."""
    name = normalize_time_zone(text)
    return name.upper() if name.islower() else name


def _check_search_path(text: str) -> str:
    if not _SCHEMA_LIST.fullmatch(text):
        raise ValueError("expected identifiers, separated by commas")
    return text


def _check_key_setting(text: str) -> str:
    if text:
        check_idempotency_key(text)
    return text


def _allow_only(*values: str) -> Callable[[str], str]:
    def normalize(text: str) -> str:
        if text.lower() not in values:
            raise ValueError(f"expected {' or '.join(values)}")
        return text.lower()

    return normalize


@dataclass(frozen=True)
class _Setting:
    name: str
    default: str
    normalize: Callable[[str], str] | None = str  # None makes the setting read-only.
    is_reported: bool = False


_ISOLATION_LEVELS = ("read uncommitted", "read committed", "repeatable read", "serializable")
_DEFAULT_REQUEST = QueryRequest("")
_DRAFTMARK_DEFAULTS = {
    **{name: str(getattr(_DEFAULT_REQUEST, name.removeprefix(PREFIX), "") or "") for name in SETTING_NAMES},
    "draftmark.max_absolute_error": "0",
    "draftmark.answer_columns": "on",
    "draftmark.allow_partial": "off",
    _ALLOW_WIDE_SETTING: "",  # Unless it is set, it follows the mode.
}
_SETTINGS = {
    setting.name.lower(): setting
    for setting in (
        *(_Setting(name, value, partial(normalize_setting, name)) for name, value in _DRAFTMARK_DEFAULTS.items()),
        *(_Setting(name, "", None) for name in QUOTA_NAMES),
        _Setting(IDEMPOTENCY_KEY_SETTING, "", _check_key_setting),
        _Setting("TimeZone", "UTC", _spell_time_zone, is_reported=True),
        _Setting("statement_timeout", "0", _normalize_duration),
        _Setting("application_name", "", is_reported=True),
        _Setting("client_encoding", "UTF8", _normalize_encoding, is_reported=True),
        _Setting("client_min_messages", "notice"),
        _Setting("DateStyle", "ISO, MDY", _normalize_date_style, is_reported=True),
        _Setting("IntervalStyle", "postgres", _allow_only("postgres"), is_reported=True),
        _Setting("standard_conforming_strings", "on", _allow_only("on"), is_reported=True),
        _Setting("role", "none", _allow_only("none")),
        _Setting("bytea_output", "hex", _allow_only("hex")),
        _Setting(READ_ONLY_SETTING, "off", _normalize_boolean),  # Always local: starts from the next one.
        _Setting(f"default_{READ_ONLY_SETTING}", "off", _normalize_boolean, is_reported=True),
        _Setting(
            "search_path", '"$user", public', _check_search_path
        ),  # There is one schema; see `require_public_schema`.
        # These have no effect: there are no locks or transactions, and floats lose no digit.
        _Setting("extra_float_digits", "1"),
        _Setting("lock_timeout", "0", _normalize_duration),
        _Setting("idle_in_transaction_session_timeout", "0", _normalize_duration),
        _Setting("jit", "off", _normalize_boolean),
        _Setting("transaction_isolation", "read committed", _allow_only(*_ISOLATION_LEVELS)),
        _Setting("default_transaction_isolation", "read committed", _allow_only(*_ISOLATION_LEVELS)),
        _Setting("server_version", SERVER_VERSION, None, is_reported=True),
        _Setting("server_version_num", "150000", None),
        _Setting("server_encoding", "UTF8", None, is_reported=True),
        _Setting("integer_datetimes", "on", None, is_reported=True),
        _Setting("in_hot_standby", "off", None, is_reported=True),
        _Setting("default_table_access_method", "draftmark", None),
        _Setting("lc_collate", "C", None),
        _Setting("lc_ctype", "C.UTF-8", None),
        _Setting("max_identifier_length", "63", None),
        _Setting("max_index_keys", "32", None),
    )
}


def _find_setting(name: str) -> _Setting:
    if name.lower() not in _SETTINGS:
        raise PostgresError(SqlState.UNDEFINED_OBJECT, f'unrecognized configuration parameter "{name[:80]}"')
    return _SETTINGS[name.lower()]


class SettingsSnapshot(NamedTuple):
    session_values: dict[str, str]
    local_values: dict[str, str]


class Settings:
    """The settings of one session. RESET returns to the values given at startup."""

    def __init__(self, startup_values: dict[str, str], user_settings: UserSettings = ()) -> None:
        """Only the quotas are taken from `user_settings`, for SHOW. The gateway enforces the current ones."""
        self.has_query = False  # Whether the current transaction has run one.
        self.has_savepoint = False
        self.transaction_time: datetime | None = None  # The value of now(), if the transaction has several statements.
        self._defaults = {setting.name: setting.default for setting in _SETTINGS.values()}
        self._defaults |= {name: value for name, value in user_settings if name in QUOTA_NAMES}
        self._session_values = dict(self._defaults)
        self._local_values: dict[str, str] = {}
        self._reported_values: dict[str, str] = {}
        self._apply_values()
        for name, value in startup_values.items():
            self.set_value(name, value)
        self._defaults = dict(self._session_values)

    def get_value(self, name: str) -> tuple[str, str]:
        """Return the canonical name and the value."""
        setting = _find_setting(name)
        return setting.name, self.values[setting.name]

    def set_value(self, name: str, value: str | None, is_local: bool = False) -> None:
        """A `value` of None resets the setting. A local value lasts until the end of the transaction."""
        setting = _find_setting(name)
        if setting.name in QUOTA_NAMES:
            message = f'permission denied to set parameter "{setting.name}"; an admin sets it with ALTER ROLE'
            raise PostgresError(SqlState.INSUFFICIENT_PRIVILEGE, message)
        if setting.normalize is None:
            raise PostgresError(SqlState.CANNOT_CHANGE_PARAMETER, f'parameter "{setting.name}" cannot be changed')
        if (setting.name, value) == (READ_ONLY_SETTING, None) and self.values[setting.name] == "on":
            raise PostgresError(SqlState.FEATURE_NOT_SUPPORTED, f'parameter "{setting.name}" cannot be reset')
        try:
            if len(value or "") > MAX_VALUE_LENGTH:
                raise ValueError(f"it exceeds {MAX_VALUE_LENGTH} characters")
            value = self._defaults[setting.name] if value is None else setting.normalize(value)
        except DraftmarkError as error:
            raise convert_error(error) from None
        except ValueError as error:
            message = f'invalid value {(value or "")[:80]!r} for parameter "{setting.name}": {error}'
            raise PostgresError(SqlState.INVALID_PARAMETER_VALUE, message) from None
        if (setting.name, value) == (READ_ONLY_SETTING, "off") and self.values[setting.name] == "on":
            self._check_mode_change("READ WRITE")
        if setting.name == "transaction_isolation" and is_local and value != self.values[setting.name]:
            self._check_mode_change("ISOLATION LEVEL")
        self._local_values.pop(setting.name, None)
        is_local = is_local or setting.name == READ_ONLY_SETTING
        (self._local_values if is_local else self._session_values)[setting.name] = value
        self._apply_values()

    def clear_idempotency_key(self) -> None:
        """A key serves one commit, so not even RESET restores it."""
        self._defaults[IDEMPOTENCY_KEY_SETTING] = ""
        self.set_value(IDEMPOTENCY_KEY_SETTING, None)

    def require_public_schema(self, command: str) -> None:
        """Refuse `command` if PostgreSQL would look for its table only in other schemas."""
        search_path = self.values["search_path"]
        if not any("public" in (quoted, bare.lower()) for quoted, bare in _SCHEMA_NAME.findall(search_path)):
            message = f'{command} needs a search_path with "public", which has every table, not {search_path[:80]!r}'
            raise PostgresError(SqlState.UNDEFINED_TABLE, message)

    def reset_all(self) -> None:
        self._session_values = dict(self._defaults)
        self._local_values = {READ_ONLY_SETTING: self.values[READ_ONLY_SETTING]}
        self._apply_values()

    def take_snapshot(self) -> SettingsSnapshot:
        return SettingsSnapshot(dict(self._session_values), dict(self._local_values))

    def restore_snapshot(self, snapshot: SettingsSnapshot) -> None:
        self._session_values, self._local_values = map(dict, snapshot)
        self._apply_values()

    def end_transaction(self) -> None:
        self.has_query = self.has_savepoint = False
        self.transaction_time = None
        initial_values = {READ_ONLY_SETTING: self._session_values[f"default_{READ_ONLY_SETTING}"]}
        if self._local_values != initial_values:
            self._local_values = initial_values
            self._apply_values()

    def take_changes(self) -> dict[str, str]:
        """Return the values that need a ParameterStatus message."""
        if self._reported_values is self.values:
            return {}
        previous, self._reported_values = self._reported_values, self.values
        return {
            name: value
            for name, value in self.values.items()
            if _find_setting(name).is_reported and previous.get(name) != value
        }

    def _check_mode_change(self, mode: str) -> None:
        if self.has_query or self.has_savepoint:
            message = f"{mode} must precede the transaction's first query, and cannot be set inside a savepoint"
            raise PostgresError(SqlState.ACTIVE_TRANSACTION, message)

    def _apply_values(self) -> None:
        self.values = self._session_values | self._local_values
        if not self.values[_ALLOW_WIDE_SETTING]:
            self.values[_ALLOW_WIDE_SETTING] = "on" if self.values["draftmark.mode"] == "model" else "off"
        time_zone = normalize_time_zone(self.values["TimeZone"])
        self.request = QueryRequest("", time_zone=time_zone, **parse_request_fields(self.values))
        self.has_answer_columns = self.values["draftmark.answer_columns"] == "on"
        self.statement_timeout_s = _parse_duration_ms(self.values["statement_timeout"]) / 1000 or None
