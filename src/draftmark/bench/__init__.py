"""Data generators, workloads and benchmark reports."""
