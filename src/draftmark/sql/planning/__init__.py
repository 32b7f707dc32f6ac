"""Typed expressions to the stages, predicates, group keys and measures of a plan."""
