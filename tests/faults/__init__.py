"""A black-box fault test on real processes. See docs/fault-testing.md."""
