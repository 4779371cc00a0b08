"""However a fleet's machines fail under load, what its clients saw keeps every promise.

Each test is one run of history/trial.py, whose history and logs stay if it fails.
"""

import subprocess
from pathlib import Path

import pytest
from history.faults import ENDURED, PARTITIONS, POWER_CUTS, STAGED, SURVIVED, TIMED
from history.testbed import ISOLATE, why_not_isolated

from coppice.local import BUILD, LocalFleet

# Each is a fleet of its own, and between them they have every fault.
PLANS = {
    "hosts": [
        "jump_clocks",
        "kill_host",
        "pause_host",
        "restart_host",
        "kill_engine",
        "drain_host",
    ],
    "etcd": ["kill_leader", "pause_leader", "lose_quorum", "kill_everything"],
    "disks": ["wipe_hosts", "roll_back_member", "roll_back_hosts", "wipe_member"],
    "network": PARTITIONS,
}
# Any of these may strike during another. They lose no disk, so there is no limit to what is safe.
OVERLAPPING = [name for name in SURVIVED + ENDURED if not name.startswith(("wipe", "roll", "dra"))]
EAGER = "standby.eager"  # No bug: it makes a standby due after 0.1 s of work.
TRAINING = "--training", "--hosts=5", "--memory=3GiB", "--threads=2"
RESTARTS = ["kill_engine", "kill_engine", "kill_everything", "kill_engine"]


@pytest.fixture(scope="module", autouse=True)
def booted():
    """Fills the user's cache, since a testbed reaches no Debian mirror."""
    with LocalFleet("2GiB") as local, local.connect() as fleet:
        fleet.create("minimal", paused=True)


@pytest.fixture
def trial(tmp_path, rng):
    def run(plan: list[str], *options: str) -> subprocess.CompletedProcess[str]:
        refusal = why_not_isolated()
        if refusal and any(name in PARTITIONS for step in plan for name in step.split("+")):
            pytest.skip(f"a partition needs user and network namespaces ({refusal})")
        command = [str(BUILD / "bin/python"), "-B", "-m", "history.trial", str(tmp_path), *plan]
        command += [f"--seed={rng.getrandbits(32)}", *options]
        done = subprocess.run(
            command if refusal else ISOLATE + command,
            cwd=Path(__file__).parent,
            capture_output=True,
            text=True,
        )
        print(done.stdout, done.stderr, f"The history and the logs are in {tmp_path}.")
        return done

    return run


def test_the_plans_have_every_fault():
    assert {name for plan in PLANS.values() for name in plan} == {*SURVIVED, *ENDURED}


@pytest.mark.parametrize("kind", PLANS)
def test_each_fault_in_turn(trial, kind, rng):
    assert trial(rng.sample(PLANS[kind], len(PLANS[kind]))).returncode == 0


@pytest.mark.parametrize("members", [3, 5])
@pytest.mark.parametrize("memory", ["8GiB", "768MiB"])
def test_faults_at_random_and_at_once(trial, members, memory, rng, long):
    if not long:
        pytest.skip("it takes ten minutes, so only with --long")
    plan = [*SURVIVED, *ENDURED]
    plan += ["+".join(rng.sample(OVERLAPPING, rng.randint(2, 3))) for _ in range(15)]
    options = "--hosts=5", f"--members={members}", f"--memory={memory}"
    assert trial(rng.sample(plan, len(plan)), *options).returncode == 0


def test_power_cuts_after_which_a_member_and_a_host_stay_dead(trial, long):
    if not long:
        pytest.skip("it takes five minutes, so only with --long")
    assert trial([*POWER_CUTS], "--hosts=5", "--members=5").returncode == 0


def test_the_wide_load_while_disks_are_lost_at_the_worst_moment(trial, monkeypatch):
    monkeypatch.setenv("COPPICE_PLANT", EAGER)
    plan = ["lose_host_and_heir", "roll_back_member_without_quorum"]
    assert trial(plan, "--wide").returncode == 0


@pytest.mark.parametrize("members", [3, 5])
def test_the_wide_load_through_every_fault(trial, members, rng, long, monkeypatch):
    if not long:
        pytest.skip("it takes a quarter of an hour, so only with --long")
    monkeypatch.setenv("COPPICE_PLANT", EAGER)
    plan = [*SURVIVED, *ENDURED, *STAGED]
    plan += ["+".join(rng.sample(OVERLAPPING, rng.randint(2, 3))) for _ in range(8)]
    options = "--wide", "--hosts=5", f"--members={members}"
    assert trial(rng.sample(plan, len(plan)), *options).returncode == 0


def test_the_training_load_through_every_fault(trial, long, monkeypatch):
    if not long:
        pytest.skip("it takes twenty minutes, so only with --long")
    monkeypatch.setenv("COPPICE_STANDBY_EVERY", "3")
    plan = [*SURVIVED, *ENDURED, *STAGED, *TIMED, *POWER_CUTS]
    assert trial(plan, *TRAINING, "--members=5").returncode == 0


@pytest.mark.parametrize(
    "bug, options",
    [
        ("move.leave_tasks_behind", ["stall_host"]),
        ("journal.splice_needed_inputs", ["restart_host"]),
        ("rebalance.ignore_named_hosts", ["kill_leader", "--threads=1"]),
        ("compress.stale_tlb", ["kill_leader", "--memory=2GiB"]),
    ],
)
def test_the_training_load_fails_when_a_bug_is_planted(trial, bug, options, long, monkeypatch):
    if not long:
        pytest.skip("each has a shorter test of its own, so only with --long")
    monkeypatch.setenv("COPPICE_PLANT", bug)
    assert "BROKEN" in trial([], *TRAINING, *options, "--minutes=8", "--stop-early").stdout


@pytest.mark.parametrize(
    "bug, plan",
    [
        ("etcd.any_majority", ["roll_back_member_without_quorum"] * 2),
        ("standby.seen_too_early,standby.trust_the_record", ["lose_host_and_heir"] * 4),
        ("journal.retain_nothing", ["restart_host"] * 40),
    ],
)
def test_the_wide_load_fails_when_a_bug_is_planted(trial, bug, plan, long, monkeypatch, tmp_path):
    if not long:
        pytest.skip("each has a shorter test of its own, so only with --long")
    monkeypatch.setenv("COPPICE_PLANT", f"{EAGER},{bug}")
    done = trial(plan, "--wide", "--stop-early")
    # Hosts that find etcd rolled back stop, which fails the trial before any answer is wrong.
    refusals = [log for log in tmp_path.glob("host*.log") if b"lost writes" in log.read_bytes()]
    assert done.returncode != 0 and ("BROKEN" in done.stdout or refusals)


@pytest.mark.parametrize(
    "bug, plan",
    [
        # No epoch check: a stale write lands late, and shows in the next recovery. About one
        # round in four finds it, and a run ends there.
        ("journal.no_fence,journal.no_stamp", ["cut_host_from_etcd", *RESTARTS] * 40),
        ("router.never_catches_up", ["cut_host_from_etcd"] * 4),
        ("data.one_copy", ["roll_back_hosts+kill_engine"] * 8),
        # Three rounds in four find it.
        ("host.answer_before_journal", ["cut_host_from_etcd"] * 16),
    ],
)
def test_that_check_fails_when_a_bug_is_planted(trial, bug, plan, monkeypatch):
    monkeypatch.setenv("COPPICE_PLANT", bug)
    assert "BROKEN" in trial(plan, "--stop-early").stdout
