"""Conversion of microsecond timestamps between UTC and the wall clock of a time zone."""

import re
from bisect import bisect_left
from datetime import UTC, datetime, timedelta, timezone, tzinfo
from functools import cache, lru_cache
from importlib.resources import files
from zoneinfo import ZoneInfo

import numpy as np

from draftmark.errors import DraftmarkError, ErrorCode

SECOND_US = 1_000_000
MINUTE_US = 60 * SECOND_US
HOUR_US = 60 * MINUTE_US
DAY_US = 24 * HOUR_US

_UTC_NAMES = frozenset({"utc", "etc/utc", "gmt", "etc/gmt", "z", "zulu"})
# Hours east of Greenwich. Some of these also name zones that observe daylight saving time.
_ABBREVIATION_OFFSETS = {
    "wet": 0, "cet": 1, "met": 1, "cest": 2, "eet": 2, "eest": 3, "edt": -4, "est": -5, "cdt": -5, "cst": -6,
    "mdt": -6, "mst": -7, "pdt": -7, "pst": -8, "hst": -10,
}  # fmt: skip
# A bare hour count is excluded: PostgreSQL reads its sign one way in SET TIME ZONE and the other in AT TIME ZONE.
_POSIX_OFFSET = re.compile(r"(?:utc|gmt|<[^>]{0,64}>|(?=.*:))([+-]?)(1[0-5]|0?\d)(?::([0-5]\d))?")
# zoneinfo does not expose transitions, so they are found by probing the offset, in cached blocks of about a year.
_PROBE_INTERVAL_S = 4 * 86_400
_BLOCK_S = 92 * _PROBE_INTERVAL_S
_FIRST_BLOCK, _LAST_BLOCK = -170, 7969  # From before the first transition of any zone to the year 9999.
_LAST_PROBE_S = 253_402_128_000  # 9999-12-30; a later wall clock could overflow a datetime.


@cache
def _get_names_by_lowercase() -> dict[str, str]:
    return {name.lower(): name for name in files("tzdata").joinpath("zones").read_text().split()}


def normalize_time_zone(name: str) -> str:
    """Return the canonical spelling of an IANA name or a POSIX offset, which is positive west of Greenwich."""
    lowercase_name = name.strip().lower()
    if lowercase_name in _UTC_NAMES:
        return "UTC"
    if _POSIX_OFFSET.fullmatch(lowercase_name):
        return lowercase_name
    if lowercase_name not in _get_names_by_lowercase():
        raise DraftmarkError(ErrorCode.INVALID_REQUEST, f'time zone "{name[:80]}" is not recognized')
    return _get_names_by_lowercase()[lowercase_name]


def resolve_time_zone(name: str) -> str:
    """Normalize the zone of a literal or a function. Unlike in a session's zone, abbreviations take precedence."""
    offset_hours = _ABBREVIATION_OFFSETS.get(name.strip().lower())
    return normalize_time_zone(name) if offset_hours is None else f"utc{-offset_hours:+}"


@lru_cache(maxsize=1024)
def load_time_zone(name: str) -> tzinfo:
    """Load a normalized zone from the tzdata package. ZoneInfo(name) would prefer the host's own, different data."""
    if match := _POSIX_OFFSET.fullmatch(name):
        offset = timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        return timezone(offset if match[1] == "-" else -offset)
    if name == "UTC":
        return UTC
    with files("tzdata").joinpath(f"zoneinfo/{name}").open("rb") as file:
        return ZoneInfo.from_file(file, name)


@lru_cache(maxsize=32_768)
def _find_block_transitions(time_zone: str, block_index: int) -> tuple[tuple[int, int], ...]:
    """Return (instant, offset) in seconds for the start of one block and for each transition within it."""
    zone = load_time_zone(time_zone)

    def get_offset(instant_s: int) -> int:
        return int(
            (datetime.fromtimestamp(min(instant_s, _LAST_PROBE_S), zone).utcoffset() or timedelta()).total_seconds()
        )

    block_start = block_index * _BLOCK_S
    transitions = [(block_start, get_offset(block_start))]
    for start in range(block_start, block_start + _BLOCK_S, _PROBE_INTERVAL_S):
        offset = get_offset(start + _PROBE_INTERVAL_S)
        if offset != transitions[-1][1]:
            instants = range(start, start + _PROBE_INTERVAL_S)
            index = bisect_left(instants, True, key=lambda instant: get_offset(instant) != transitions[-1][1])
            transitions.append((start + index, offset))
    return tuple(transitions)


def find_offset_periods(time_zone: str, values: np.ndarray, is_from_local: bool) -> tuple[np.ndarray, np.ndarray]:
    """Return (starts, offsets), valid within two days of `values`: from starts[i] on, a conversion adds offsets[i].

    As in PostgreSQL, a repeated wall-clock time takes the offset after the transition, and a skipped one the offset
    before it.
    """
    low, high = int(values.min()), int(values.max())
    seconds = (np.array([low, high]) if high - low < _BLOCK_S * SECOND_US else values) // SECOND_US
    indices = np.union1d((seconds - _PROBE_INTERVAL_S) // _BLOCK_S, (seconds + _PROBE_INTERVAL_S) // _BLOCK_S)
    blocks = sorted({min(max(index, _FIRST_BLOCK), _LAST_BLOCK) for index in indices.tolist()})
    transitions = [transition for block in blocks for transition in _find_block_transitions(time_zone, block)]
    starts, offsets = np.array(transitions, dtype=np.int64).T * SECOND_US
    if is_from_local:
        starts, offsets = np.maximum.accumulate(starts + offsets), -offsets
    starts[0] = np.iinfo(np.int64).min
    return starts, offsets


def convert_time_zone(values: np.ndarray, time_zone: str, is_from_local: bool = False) -> np.ndarray:
    """Convert instants to the wall clock of `time_zone`, or back if `is_from_local`."""
    if time_zone == "UTC" or len(values) == 0:
        return values
    starts, offsets = find_offset_periods(time_zone, values, is_from_local)
    return values + offsets[np.searchsorted(starts, values, side="right") - 1]
