"""Checks `model` answers of a running cluster against DuckDB, on tables with planted structure.

python -m benchmarks.cluster_answers.runner --help
python -m benchmarks.cluster_answers.report --help
"""
