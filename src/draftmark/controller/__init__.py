"""The elected role that issues ticks, publishes views and schedules training and repair."""
