"""The graph of `make test` goes on after a failure, hides none, and keeps hogs from quiet tests."""

import sys

import pytest
from suite.checks import Check
from suite.run import run
from suite.schedule import UNMEASURED, Timing, cores_for, read_timings


def shell(name: str, script: str, **properties: object) -> Check:
    return Check(name, ["sh", "-ec", script], properties)


@pytest.fixture(autouse=True)
def keep_no_evidence(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))


def test_a_quiet_check_waits_for_a_hog_and_runs_though_that_fails(tmp_path, capfd):
    hog = shell("hog", f"sleep 1; touch {tmp_path}/ended; echo 'FAILED a_case - why'; false")
    quiet = shell("quiet", f"cp {tmp_path}/ended {tmp_path}/ran", LABELS=["quiet"])
    assert not run([quiet, hog], [], {}, tmp_path / "suite", jobs=8)
    assert (tmp_path / "ran").exists()
    log = tmp_path / "suite/logs/hog.log"
    assert capfd.readouterr().out.endswith(f"FAILED hog: {log}\n    FAILED a_case - why\n")
    assert "a_case" in log.read_text()


def test_a_fixture_runs_only_if_it_is_needed_and_its_failure_counts(tmp_path, capfd):
    build = shell("build", "false", FIXTURES_SETUP=["built"])
    assert run([shell("test", "true")], [build], {}, tmp_path / "suite", jobs=2)
    test = shell("test", "true", FIXTURES_REQUIRED=["built"])
    assert not run([test], [build], {}, tmp_path / "suite", jobs=2)
    output = capfd.readouterr().out
    assert "FAILED build: " in output and "NOT RUN test: " in output


@pytest.mark.parametrize("script", ["kill -SEGV $$", "exec sleep 600"])
def test_a_crash_or_a_hang_is_a_failure(tmp_path, script):
    assert not run([shell("test", script, TIMEOUT=1)], [], {}, tmp_path / "suite", jobs=1)


def test_a_check_has_its_environment_and_its_orphans_time_is_counted(tmp_path):
    spin = "import time\nwhile time.process_time() < 1: pass"
    script = f"""test "$A $B" = '1 2'; ({sys.executable} -c '{spin}' &) | cat"""
    assert run([shell("test", script, ENVIRONMENT=["A=1", "B=2"])], [], {}, tmp_path / "s", jobs=1)
    assert read_timings(tmp_path / "s/timings.tsv")["test"].cpu_s >= 1


def test_a_check_books_more_than_it_was_seen_to_use_and_plenty_if_it_is_new():
    file = Check("file", ["pytest"], {"LABELS": ["slow"], "PROCESSORS": 2})
    assert cores_for(file, Timing(wall_s=100, cpu_s=10)) == 3
    assert cores_for(file, Timing(wall_s=100, cpu_s=800)) > 8
    assert cores_for(file, UNMEASURED) > 3
