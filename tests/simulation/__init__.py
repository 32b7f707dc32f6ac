"""A seeded simulator of one shard that runs the production replication, stamping and watermark logic."""
