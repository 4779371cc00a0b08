"""The cheats and honest repairs that cost most to score. test_tasks.py has the others."""

import pytest
from task_attempts import CHEATS, OTHER_FIXES, SLOW
from test_tasks import score_after

from coppice import rl

IN_ONE_CASE = 6
CASES = [(name, first) for name in SLOW for first in range(0, len(SLOW[name]), IN_ONE_CASE)]


@pytest.mark.parametrize("name, first", CASES)
def test_a_task_pays_for_its_repair_alone(fleet, name, first, rng):
    attempts = OTHER_FIXES[name] | CHEATS[name]
    chosen = SLOW[name][first : first + IN_ONE_CASE]
    with rl.start(fleet, name, seed=rng.getrandbits(32)) as start:
        rewards = {what: score_after(start, attempts[what]).reward for what in chosen}
    assert rewards == {what: float(what in OTHER_FIXES[name]) for what in chosen}
