"""An independent attempt to break the coverage of intervals: python -m experiments.coverage_attack."""
