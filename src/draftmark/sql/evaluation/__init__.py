"""The values and bounds of expressions on arrays."""
