"""The syntax tree to typed expressions."""
