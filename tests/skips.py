"""Skips that would weaken CI unnoticed."""

import os
from typing import NoReturn

import pytest


def skip_outside_ci(reason: str) -> NoReturn:
    """For what a contributor's machine may lack, and CI's must have."""
    if os.environ.get("COPPICE_CI"):
        pytest.fail(f"CI may not skip this test: {reason}")
    pytest.skip(reason)
