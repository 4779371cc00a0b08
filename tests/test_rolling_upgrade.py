"""A fleet of commit 2e434e9 is upgraded under load, and what its clients saw keeps every promise.

It is one run of history/trial.py, whose history and logs stay if it fails.
"""

import subprocess
from pathlib import Path

import earlier_release
import pytest
from history.testbed import ISOLATE, why_not_isolated

from coppice.local import BUILD, LocalFleet

# While hosts differ, clusters move between them: by drain, by failover, and as far siblings.
PLAN = [
    "upgrade_member",
    "upgrade_killed_host",
    "drain_host",
    "upgrade_member",
    "upgrade_host",
    "kill_host",
    "upgrade_member",
    "upgrade_host",
    "kill_engine",
    "downgrade_host",
    "upgrade_killed_host",
]


def test_three_hosts_are_upgraded_one_at_a_time_under_load(tmp_path, rng):
    if reason := earlier_release.why_unavailable():
        pytest.skip(reason)
    # A testbed reaches no Debian mirror, so the user's cache must have all that it boots.
    earlier_release.build()
    earlier_release.boot()
    with LocalFleet("2GiB") as local:
        local.json("create", "minimal", "--paused")

    command = [str(BUILD / "bin/python"), "-B", "-m", "history.trial", str(tmp_path), *PLAN]
    command += ["--hosts=3", f"--program={earlier_release.PROGRAM}"]
    command += [f"--seed={rng.getrandbits(32)}"]
    isolate = [] if why_not_isolated() else ISOLATE
    trial = subprocess.run(isolate + command, cwd=Path(__file__).parent)
    assert trial.returncode == 0, f"the history and the logs are in {tmp_path}"
    rescues = [log for log in tmp_path.glob("host*.log") if b"Gave them" in log.read_bytes()]
    assert rescues, "the downgraded host had no cluster that it could not run"
