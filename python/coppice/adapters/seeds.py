"""Keeps a run's rollouts of one task siblings, however far apart they begin.

A cached start expires, and another process may make its own. Starts with one seed are identical.
"""

import hashlib
import secrets


def draw_for_run() -> int:
    return secrets.randbits(63)


def of_task(task: str, run_seed: int) -> int:
    """What an agent learns from one task's draws tells it nothing of another's."""
    digest = hashlib.sha256(f"{run_seed} {task}".encode()).digest()
    return int.from_bytes(digest[:8], "big") >> 1
