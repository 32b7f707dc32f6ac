"""Data generators, query mixes and the accuracy, ingest and load benchmarks."""
