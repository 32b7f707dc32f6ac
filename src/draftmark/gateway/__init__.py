"""The stateless process that serves clients."""
