import os
import time
from collections.abc import Callable

# A machine with few cores is given longer: see cmake/Targets.cmake.
PATIENCE_S = 120 * int(os.environ.get("COPPICE_SLOWNESS", 1))


def eventually(condition: Callable[[], object], what: str, patience_s: float = PATIENCE_S) -> None:
    """Waits for something that happens in the background. It doesn't test how soon."""
    deadline = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < deadline, f"gave up after {patience_s} s of waiting until {what}"
        time.sleep(0.05)
