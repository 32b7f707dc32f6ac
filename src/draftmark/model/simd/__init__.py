"""Compiler settings and numba extensions."""
