"""Answers from the cubes and sketches of windows."""
