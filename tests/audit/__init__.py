"""Checks the numbered promises of docs/promises.md against what clients saw. See README.md."""
