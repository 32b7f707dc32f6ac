"""Compares exact mode with a real PostgreSQL server."""
