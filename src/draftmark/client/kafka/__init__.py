"""Streams a Kafka topic into a table, each record once."""
