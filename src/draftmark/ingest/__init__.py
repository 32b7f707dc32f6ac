"""Decoding, validation and routing of row batches."""
