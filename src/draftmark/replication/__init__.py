"""The I/O-free state machine of a replicated shard log."""
