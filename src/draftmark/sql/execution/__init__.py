"""A plan and the estimates of its aggregations to a result."""
