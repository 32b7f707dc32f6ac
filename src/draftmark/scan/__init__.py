"""Exact aggregation of rows."""
