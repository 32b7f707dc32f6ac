"""Local loading, streaming, balancing, schema changes and grants on a running cluster of any size."""
