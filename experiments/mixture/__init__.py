"""A candidate for the next model format: a mixture, calibrated on exact marginals that hosts sum in place."""
