"""A fleet of commit 2e434e9 is upgraded under load, and what its clients saw keeps every promise.

It is one run of history/trial.py, whose history and logs stay if it fails.
"""

import subprocess
from pathlib import Path

import earlier_release
import pytest
from history.testbed import ISOLATE, why_not_isolated

from coppice.local import BUILD, LocalFleet

# The earlier build has another protocol, so all hosts change together. Builds of one protocol roll.
PLANS = {
    "stopped": ["upgrade_fleet", "roll_host", "roll_member", "drain_host"],
    "killed": ["kill_host", "upgrade_killed_fleet", "kill_host", "kill_engine"],
}


@pytest.mark.parametrize("how", PLANS)
def test_clients_only_wait_while_three_hosts_are_upgraded(tmp_path, rng, how):
    if reason := earlier_release.why_unavailable():
        pytest.skip(reason)
    # A testbed reaches no Debian mirror, so the user's cache must have all that it boots.
    earlier_release.build()
    earlier_release.boot()
    with LocalFleet("2GiB") as local:
        local.json("create", "minimal", "--paused")

    command = [str(BUILD / "bin/python"), "-B", "-m", "history.trial", str(tmp_path), *PLANS[how]]
    command += ["--hosts=3", f"--program={earlier_release.PROGRAM}"]
    command += [f"--seed={rng.getrandbits(32)}"]
    isolate = [] if why_not_isolated() else ISOLATE
    trial = subprocess.run(isolate + command, cwd=Path(__file__).parent)
    assert trial.returncode == 0, f"the history and the logs are in {tmp_path}"
