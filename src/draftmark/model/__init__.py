"""Fitting, merging and integration of models. Arrays only, no I/O."""
