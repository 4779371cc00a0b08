"""A short run of tests/audit, judged by its rules about lost data and wrong bytes.

The other rules allow an error only with a cause, and a call only so long. A busy machine can break
those, so they are for the long runs. Here it only makes the record shorter.
"""

import subprocess
from pathlib import Path

import pytest
from audit import check, record
from audit.calls import ENVIRONMENT
from history.testbed import why_not_isolated
from skips import skip_outside_ci

from coppice.local import BUILD, LocalFleet

LONGEST_S = 150
STORIES = "crowd crowd crowd twins mover lineage timekeeper".split()
FAULTS = "kill_host restart_host kill_engine pause_host_past_its_lease kill_leader".split()
RULES = [
    check.a_cluster_has_one_history_and_never_loses_any,
    check.a_command_runs_once_and_only_where_it_was_sent,
    check.a_fork_has_all_that_its_parent_had_shown,
    check.every_packet_arrives_once,
    check.the_guests_find_that_their_clocks_agree,
    check.clocks_agree_and_never_go_back,
    check.what_must_be_identical_is,
]


def run(folder: Path) -> bool:
    """Whether it came to its end in time."""
    command = [str(BUILD / "bin/python"), "-B", "-m", "audit", f"--folder={folder}", "--seed=1"]
    command += ["--minutes=1", "--hosts=3", "--stories", *STORIES, "--faults", *FAULTS]
    try:
        subprocess.run(command, cwd=Path(__file__).parent, timeout=LONGEST_S)
    except subprocess.TimeoutExpired:
        return False
    return True


def test_nothing_is_lost_or_changed_while_hosts_fail(tmp_path):
    if refusal := why_not_isolated():
        pytest.skip(f"it needs user and network namespaces ({refusal})")
    with LocalFleet("2GiB") as local, local.connect() as fleet:
        fleet.create(ENVIRONMENT, paused=True)  # A first boot must not use up the run's time.
    ended = run(tmp_path)

    calls, logs = record.read(tmp_path / "record")
    # A fork that met its deadline may have left clusters whose past the record does not tell.
    births = check.Facts(calls, logs).births
    calls = [call for call in calls if all(id in births for id in call.on)]
    facts = check.Facts([call for call in calls if call.op != "output"], logs)  # It holds errors.
    wrong = [words for rule in RULES for words in rule(facts) if words]
    assert not wrong, f"the record and the logs are in {tmp_path}"
    if not ended and not facts.of["fault"]:
        skip_outside_ci(f"this machine is too busy to reach a fault in {LONGEST_S} s")
    assert facts.of["fault"] and (facts.results or not ended)
