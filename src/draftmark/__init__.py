"""Draftmark: distributed SQL aggregates from learned models, with honest error bounds."""

from typing import TYPE_CHECKING, Any

from draftmark.errors import DraftmarkError, ErrorCode

if TYPE_CHECKING:
    from draftmark.client import Answer, Client, connect

__all__ = ["Answer", "Client", "DraftmarkError", "ErrorCode", "connect"]


def __getattr__(name: str) -> Any:
    # Every server process imports this package too, and should not pay for the client's imports.
    if name in __all__:
        from draftmark import client

        return getattr(client, name)
    raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
