"""The interface between a shard's replicated log and the state that is built from it."""

from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from draftmark.errors import DraftmarkError


class StateMachine(Protocol):
    """The state of one replica, kept in one directory that nothing else writes to.

    The constructor creates the directory if it is absent and raises DraftmarkError(CORRUPT_DATA) if it is damaged.
    After a restart, `applied_index` equals `durable_index`, and the log is applied again from there.
    """

    @property
    def applied_index(self) -> int:
        """The index of the last applied entry; 0 for a new store."""
        ...

    @property
    def durable_index(self) -> int:
        """The state through this index survives a power loss, so the log may be dropped through it."""
        ...

    @property
    def stored_bytes(self) -> int:
        """The size of the checkpoint and of the entries after it."""
        ...

    @property
    def unflushed_bytes(self) -> int:
        """The memory that a checkpoint would release."""
        ...

    @property
    def is_purging(self) -> bool:
        """Whether a checkpoint would remove deleted data from the disk."""
        ...

    @property
    def damage(self) -> DraftmarkError | None:
        """Set once a damaged file is found. The replica is then rebuilt from another one."""
        ...

    def prepare_entry(self, payload: memoryview) -> Callable[[], object] | None:
        """Return None if `apply` would not wait for the disk now, and otherwise a function to run in a thread first."""
        ...

    def apply(self, index: int, payload: memoryview) -> bytes:
        """Apply one committed entry deterministically, on the event loop, and return the proposer's result.

        `index` is a packed log position (see `Position.pack`): it increases, with gaps, and is below 2**63.
        An exception other than `damage` stops the node, so encode a refusal in the result.
        """
        ...

    async def checkpoint(self) -> None:
        """Advance `durable_index` to at least the `applied_index` at the time of the call.

        `apply` is called while it runs. It never overlaps another checkpoint or `install_snapshot`.
        """
        ...

    async def export_snapshot(self) -> tuple[int, list[Path]]:
        """Return `durable_index` and the immutable files that hold the state at it. Their base names are distinct.

        The files stay readable until `release_snapshot` is called with the same list.
        """
        ...

    def release_snapshot(self, paths: list[Path]) -> None: ...

    async def install_snapshot(self, staging_directory: Path) -> None:
        """Atomically and durably replace the state with another replica's exported files.

        They are in `staging_directory` under their base names, fsynced, on the same file system, and may be moved.
        `apply` is not called while it runs.
        """
        ...
