"""Catalog and table-less queries, evaluated by DuckDB over tables shaped like those of PostgreSQL."""
