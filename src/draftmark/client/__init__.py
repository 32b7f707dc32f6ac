"""The Python client."""

from draftmark.client.answer import Answer
from draftmark.client.connection import Client, connect

__all__ = ["Answer", "Client", "connect"]
