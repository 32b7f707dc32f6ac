"""Benchmarks of the product. Run as `python -m benchmarks.NAME`."""
