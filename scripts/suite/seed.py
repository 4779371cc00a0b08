"""Chooses the seed from which a run's tests draw their random choices."""

import hashlib
import os
import random
import subprocess
from pathlib import Path

# Prose and recorded figures. Writing down what a run showed must not change the next run's draws.
NOT_CODE = ["*.md", "docs", "journal", "bench/results", "tests/timings.tsv"]


def seed_of_code(root: Path) -> int:
    """From the names and present contents of the files that git tracks."""
    command = ["git", "ls-files", "-z", *(f":(exclude){pattern}" for pattern in NOT_CODE)]
    digest = hashlib.sha256()
    for name in subprocess.check_output(command, cwd=root).split(b"\0"):
        if (path := root / os.fsdecode(name)).is_file():
            digest.update(name + b"\0" + hashlib.sha256(path.read_bytes()).digest())
    return int.from_bytes(digest.digest()[:4])


def choose_seed(root: Path) -> str:
    """In CI nobody chooses it, and running the same code again cannot draw a luckier one."""
    if given := os.environ.get("COPPICE_SEED"):
        return given
    return str(seed_of_code(root) if os.environ.get("COPPICE_CI") else random.getrandbits(32))
