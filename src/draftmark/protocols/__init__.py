"""Client-facing protocols: HTTP and PostgreSQL."""
