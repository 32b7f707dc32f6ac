"""Training without I/O: summaries, the plan, reports and their merger."""
