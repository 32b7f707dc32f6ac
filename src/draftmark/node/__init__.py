"""The process that hosts shard replicas."""
