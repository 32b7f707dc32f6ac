"""Table definitions, column types, privileges and ticks, which every layer shares."""
