"""Lossless compression of model files for transfer."""
