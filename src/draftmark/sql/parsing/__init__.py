"""SQL text to an untyped syntax tree."""
