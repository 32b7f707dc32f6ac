"""The replicated log of a shard. Everything but `client` and `override` is free of I/O, clocks and randomness."""
