"""Baselines and rejected designs, measured against the product. Run as `python -m experiments.NAME`."""
