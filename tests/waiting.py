import os
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# A machine with few cores is given longer: see cmake/Targets.cmake.
PATIENCE_S = 120 * int(os.environ.get("COPPICE_SLOWNESS", 1))


def eventually(condition: Callable[[], T], what: str, patience_s: float = PATIENCE_S) -> T:
    """Waits for something that happens in the background. It doesn't test how soon."""
    deadline = time.monotonic() + patience_s
    while not (answer := condition()):
        assert time.monotonic() < deadline, f"gave up after {patience_s} s of waiting until {what}"
        time.sleep(0.05)
    return answer
