"""Authenticated request and response messaging between processes."""
