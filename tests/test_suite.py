"""The graph of `make test` goes on after a failure, hides none, and keeps hogs from quiet tests."""

import os
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from skips import skip_outside_ci
from suite.checks import Check, from_ctest, listed_in
from suite.parts import AT_LOWEST_PRIORITY
from suite.run import passes, run, with_fixtures
from suite.schedule import UNMEASURED, Schedule, cores_for
from suite.timings import Timing, read_timings
from waiting import running


def shell(name: str, script: str, **properties: object) -> Check:
    return from_ctest(name, ["sh", "-ec", script], {"WORKING_DIRECTORY": ".", **properties})


@pytest.fixture(autouse=True)
def keep_no_evidence(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))


def test_a_quiet_check_waits_for_a_hog_and_runs_though_that_fails(tmp_path, capfd):
    hog = shell("hog", f"sleep 1; touch {tmp_path}/ended; echo 'FAILED a_case - why'; false")
    quiet = shell("quiet", f"cp {tmp_path}/ended {tmp_path}/ran", LABELS=["quiet"])
    assert not run([quiet, hog], {}, tmp_path / "suite", cores=8)
    assert (tmp_path / "ran").exists()
    log = tmp_path / "suite/logs/hog.log"
    assert capfd.readouterr().out.endswith(f"FAILED hog: {log}\n    FAILED a_case - why\n")
    assert "a_case" in log.read_text()


def test_the_summary_gives_the_last_words_of_a_check_that_names_no_case(tmp_path, capfd):
    assert not run([shell("crash", "seq 99; echo aborted; false")], {}, tmp_path / "suite", cores=1)
    summary = capfd.readouterr().out.rpartition("FAILED crash: ")[2]
    assert "\n    aborted\n" in summary and "\n    1\n" not in summary


def test_a_check_leaves_no_orphan(tmp_path):
    check = shell("test", f"setsid sh -c 'sleep 600 & echo $! >{tmp_path}/orphan'")
    assert run([check], {}, tmp_path / "suite", cores=1)
    assert not Path("/proc", (tmp_path / "orphan").read_text().strip()).exists()


def test_a_fixture_runs_only_if_it_is_needed_and_its_failure_counts(tmp_path, capfd):
    build = shell("build", "false", FIXTURES_SETUP=["built"])
    assert run(with_fixtures([shell("test", "true")], [build]), {}, tmp_path / "suite", cores=2)
    test = shell("test", "true", FIXTURES_REQUIRED=["built"])
    assert not run(with_fixtures([test], [build]), {}, tmp_path / "suite", cores=2)
    output = capfd.readouterr().out
    assert "FAILED build: " in output and "not run, because it needs build" in output


@pytest.mark.parametrize("script", ["kill -SEGV $$", "exec sleep 600"])
def test_a_crash_or_a_hang_is_a_failure(tmp_path, script):
    assert not run(
        [shell("test", script, TIMEOUT=1, ENVIRONMENT=["A=1"])], {}, tmp_path / "suite", cores=1
    )


def test_a_check_has_its_environment_and_its_orphans_time_is_counted(tmp_path):
    spin = "import time\nwhile time.process_time() < 1: pass"
    script = f"""test "$A $B" = '1 2'; ({sys.executable} -c '{spin}' &) | cat"""
    assert run([shell("test", script, ENVIRONMENT=["A=1", "B=2"])], {}, tmp_path / "s", cores=1)
    assert read_timings(tmp_path / "s/timings.tsv")["test"].cpu_s >= 1


def test_a_check_books_more_than_it_was_seen_to_use_and_plenty_if_it_is_new():
    file = Check("file", ["pytest"], ["slow"])
    assert cores_for(file, Timing(wall_s=100, cpu_s=10)) == 1
    assert cores_for(file, Timing(wall_s=100, cpu_s=800)) > 8
    assert cores_for(file, UNMEASURED) == 2
    shared = Check("file", ["pytest", "--numprocesses=3"], ["slow"])
    assert cores_for(shared, Timing(wall_s=100, cpu_s=10)) == 3
    assert cores_for(shared, UNMEASURED) == 6


def test_a_check_without_a_timing_is_named_and_each_timing_is_written_at_once(tmp_path, capfd):
    first = shell("first", "true", FIXTURES_SETUP=["first"])
    second = shell("second", f"grep first {tmp_path}/s/timings.tsv", FIXTURES_REQUIRED=["first"])
    assert run([first, second], {"second": Timing(1, 1)}, tmp_path / "s", cores=2)
    assert "they had no timing: first\n" in capfd.readouterr().out


@pytest.mark.parametrize("label", ["bulky", "compiling"])
def test_checks_that_would_fill_the_disk_or_memory_take_turns(label):
    first, second, other = Check("a", [], [label]), Check("b", [], [label]), Check("c", [])
    schedule = Schedule([first, second, other], {}, cores=8, cpus=range(8))
    assert [schedule.start_next() for _ in range(3)] == [first, other, None]
    schedule.running.remove(first)
    assert schedule.start_next() == second


def test_nothing_else_runs_on_the_cores_of_a_paced_check(rng):
    kinds: list[list[str]] = [[], ["quiet"], ["steady"], ["quiet", "paced"]]
    checks = [Check(str(n), [], kinds[n % 4], rng.choice([1, 4, 8])) for n in range(60)]
    schedule = Schedule(checks, {}, cores=32, cpus=range(32))
    for _ in checks:
        while schedule.start_next():
            pass
        cpus = [cpu for check in schedule.running for cpu in schedule.cpus_of[check.name]]
        for paced in (check for check in schedule.running if "paced" in check.labels):
            own = schedule.cpus_of[paced.name]
            assert [cpus.count(cpu) for cpu in own] == [1] * paced.least_cores
        schedule.running.remove(rng.choice(schedule.running))
    assert not schedule.waiting


def test_a_check_runs_on_the_cpus_that_it_was_given(tmp_path):
    cpu = max(allowed := os.sched_getaffinity(0))
    check = shell("test", f"grep -x 'Cpus_allowed_list:.{cpu}' /proc/self/status")
    with ThreadPoolExecutor() as threads:
        assert threads.submit(passes, check, [cpu], tmp_path / "log", []).result()
    assert os.sched_getaffinity(0) == allowed


def test_a_compiler_yields_to_other_sessions_and_leaves_the_suites_priority_alone(tmp_path):
    group = Path("/proc/self/autogroup")
    before = group.exists() and group.read_text()
    script = f"test $(nice) = 19; test ! -e {group} || grep 'nice 19' {group}"
    check = Check("compiler", [*AT_LOWEST_PRIORITY, "sh", "-ec", script])
    assert run([check], {}, tmp_path / "suite", cores=1)
    assert (group.exists() and group.read_text()) == before


@pytest.mark.parametrize("ci, outcome", [("", pytest.skip), ("1", pytest.fail)])
def test_what_ci_must_run_is_not_skipped_there(monkeypatch, ci, outcome):
    monkeypatch.setenv("COPPICE_CI", ci)
    with pytest.raises((pytest.skip.Exception, pytest.fail.Exception)) as raised:
        skip_outside_ci("a reason")
    assert raised.type is outcome.Exception


def test_what_a_run_has_booted_is_locked_in_the_cache_until_it_ends(tmp_path):
    """A host evicts only the environments whose locks it can take."""
    lock = tmp_path / "key.lock"
    boot = shell("boot", f"echo 'Lock {lock} to keep it.'", FIXTURES_SETUP=["booted"])
    later = shell("later", f"! flock --nonblock {lock} true", FIXTURES_REQUIRED=["booted"])
    assert run([boot, later], {}, tmp_path / "suite", cores=2)
    subprocess.run(["flock", "--nonblock", lock, "true"], check=True)


def test_a_process_has_ended_though_a_thread_has_been_given_its_id():
    with ThreadPoolExecutor(1) as thread:
        reused = thread.submit(threading.get_native_id).result()
        assert running(os.getpid()) and not running(reused)


def test_small_checks_do_not_keep_a_longer_and_larger_one_waiting():
    first, large, small = Check("a", []), Check("b", [], least_cores=99), Check("c", [])
    timings = {"a": Timing(30, 0), "b": Timing(20, 0), "c": Timing(10, 0)}
    schedule = Schedule([small, large, first], timings, cores=4, cpus=range(4))
    for check in (first, large, small):
        assert [schedule.start_next(), schedule.start_next()] == [check, None]
        schedule.running.remove(check)


def test_a_property_that_would_be_ignored_is_refused(tmp_path):
    listing = "add_test(a /bin/true)\nset_tests_properties(a PROPERTIES WILL_FAIL ON)\n"
    (tmp_path / "CTestTestfile.cmake").write_text(listing)
    with pytest.raises(SystemExit, match="WILL_FAIL"):
        listed_in(tmp_path)
