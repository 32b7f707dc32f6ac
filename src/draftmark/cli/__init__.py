"""The draftmark command."""
