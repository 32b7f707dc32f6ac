"""Translation of SQL text into typed plans, and of group estimates into result tables."""
