"""Draftmark: distributed SQL aggregates from learned models, with honest error bounds."""
