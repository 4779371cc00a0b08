"""Every Python that a test starts imports this, and takes its tasks' seeds from the test's.

Coppice draws the seed of a task that was given none with `secrets.randbits`. Here each such draw
is made from the text of a file, which tests/seeds.py begins, and is then added to that file.
"""

import fcntl
import os
import random
import secrets
import sys

_secret_bits = secrets.randbits


def _draw(bits: int) -> int:
    if not sys._getframe(1).f_globals["__name__"].startswith("coppice."):
        return _secret_bits(bits)
    with open(os.environ["COPPICE_TEST_DRAWS"], "r+") as draws:
        fcntl.flock(draws, fcntl.LOCK_EX)
        seed = random.Random(draws.read()).getrandbits(bits)
        print(seed, file=draws)
    return seed


secrets.randbits = _draw  # type: ignore[assignment]
