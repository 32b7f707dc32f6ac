"""The narrow key-value interface that every coordinator implements."""

from collections.abc import AsyncIterator, Mapping
from typing import NamedTuple, Protocol


class Entry(NamedTuple):
    value: bytes
    revision: int  # The store-wide revision that last modified the key; at least 1.


class Coordinator(Protocol):
    """Every call has a bounded duration, and raises DraftmarkError(UNAVAILABLE) when its outcome is unknown."""

    async def read_entry(self, key: str) -> Entry | None:
        """Read one key linearizably."""
        ...

    async def read_prefix(self, prefix: str) -> dict[str, Entry]:
        """Read all keys under `prefix` linearizably, at one revision."""
        ...

    async def read_majority(self, key: str) -> list[Entry | None]:
        """Read the local copy of `key` on each of a majority of members, without involving the leader."""
        ...

    async def commit_transaction(self, expected: Mapping[str, int], writes: Mapping[str, bytes | None]) -> int | None:
        """Apply `writes` (None deletes) if every key has its `expected` revision (0 for absent).

        Return the new revision, or None if a comparison failed.
        """
        ...

    def watch_prefix(self, prefix: str) -> AsyncIterator[dict[str, Entry]]:
        """Yield all keys under `prefix` now and after changes, surviving outages. Snapshots never go back."""
        ...

    async def close(self) -> None: ...
