import time
from collections.abc import Callable


def eventually(condition: Callable[[], object], what: str, patience_s: float = 120) -> None:
    """Waits for something that happens in the background. It doesn't test how soon."""
    deadline = time.monotonic() + patience_s
    while not condition():
        assert time.monotonic() < deadline, f"gave up after {patience_s} s of waiting until {what}"
        time.sleep(0.05)
