"""Runs the checks of every build as one graph (CONTRIBUTING.md)."""
