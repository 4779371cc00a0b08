"""A folder for PYTHONPATH, so that a test's processes import its sitecustomize."""
