"""Evaluation of an aggregation over all models: groups, points, pruning and intervals."""
