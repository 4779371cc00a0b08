"""Runs the checks of every build as one graph (docs/testing.md)."""
