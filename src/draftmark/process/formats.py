"""The format versions that this process reads and writes. See journal/rolling-upgrades.md.

A release that changes a format adds a row to FORMATS, and keeps the previous one. It reads both, and writes those of
the cluster's version, which only `cluster finalize-upgrade` raises. Until then it sends no message, and stores no
field, that the previous release lacks. A format that is not in `Formats` is added by the first release that changes it.
"""

from typing import NamedTuple


class Formats(NamedTuple):
    log_entry: int
    shard_manifest: int
    view: int
    data_directory: int
    messages: int  # The RPC methods and the fields of the coordinator's records.


# By cluster version. 0.5.0 has version 3. Upgrading from 0.4.0 (version 2) or earlier (version 1) takes a full stop.
FORMATS = {
    3: Formats(log_entry=4, shard_manifest=4, view=3, data_directory=2, messages=1),
    4: Formats(log_entry=4, shard_manifest=4, view=3, data_directory=3, messages=2),
}
MIN_FORMAT_VERSION, FORMAT_VERSION = min(FORMATS), max(FORMATS)
LATEST_FORMATS = FORMATS[FORMAT_VERSION]

_active_version = MIN_FORMAT_VERSION


def get_active_formats() -> Formats:
    """Return the versions to write."""
    return FORMATS[_active_version]


def activate_formats(cluster_version: int) -> None:
    global _active_version
    if cluster_version in FORMATS:
        _active_version = max(_active_version, cluster_version)
