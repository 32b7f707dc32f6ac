"""Loads a multi-host cluster from several hosts, records a history, and checks it. See docs/benchmark-tools.md."""
