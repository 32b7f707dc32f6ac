"""The kernel that integrates a region over the leaves of trained models."""
