"""What an identity provider states about a user."""

from typing import NamedTuple

MAX_USER_NAME_LENGTH = 256


class Identity(NamedTuple):
    name: str
    subject: str  # Identifies the user among those of all providers.
    groups: frozenset[str]
