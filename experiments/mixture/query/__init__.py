"""Estimates and intervals from a stored model."""
