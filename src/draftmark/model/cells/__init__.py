"""The estimate and the errors of each cell of one mixture model."""
