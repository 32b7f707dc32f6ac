"""Tasks, deadlines, priorities and fair queues."""
