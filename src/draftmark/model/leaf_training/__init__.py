"""Fitting a window: sketches, the layout, additive pieces and their merger."""
