"""`coppice job` gives a Slurm job a fleet, and the next job its protected clusters."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from coppice.job.meeting import Offer, choose_members
from coppice.job.slurm import parse_time_left
from coppice.local import PROGRAM
from slurm import running_slurm
from waiting import eventually

PYTHON = PROGRAM.with_name("python")
OUT_OF_TIME = 75
GIB = 1 << 30

# It adds a line to a file in the winner, says what it found, and then does as its argument says.
TRAINER = """
import json, os, signal, sys, coppice
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
fleet = coppice.connect()
found = fleet.list()
parent = found[0] if found else fleet.create("minimal")
winner, loser = parent.fork(2, clock="stepped")
log = winner["m0"].exec(f"echo {sys.argv[1]} >>/log; cat /log").stdout.split()
winner.protect()
parent.prune(force=True)
hosts = [(host.rack, host.budget_bytes) for host in fleet.hosts()]
job = os.environ.get("SLURM_JOB_ID")
print(json.dumps({"found": len(found), "log": log, "hosts": hosts, "job": job}), flush=True)
if sys.argv[1] != "ends":
    signal.sigwait([signal.SIGTERM])
if sys.argv[1] == "tidies":
    winner["m0"].exec("echo tidied >>/log")
sys.exit(3)
"""

# It outlasts the script that starts it, which ends at once on SIGTERM.
AWAITS_SIGTERM = """
import os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
print(os.environ.get("COPPICE_OBJECTS"), flush=True)
signal.sigwait([signal.SIGTERM])
print("stopped", flush=True)
"""


def job(folder: Path, *options: str) -> list[object]:
    folders = f"--shared={folder}/shared", f"--scratch={folder}/scratch"
    # Another test's fleet may be stopped for a moment, and count on its ports, from 10000 up.
    return [PROGRAM, "job", *folders, "--ports=9200-9999", *options]


def trainer(ending: str) -> list[object]:
    return ["--", PYTHON, "-c", TRAINER, ending]


def assert_nothing_is_left(folder: Path) -> None:
    assert not list(folder.glob("scratch/*")) + list(folder.glob("shared/steps/*"))
    assert subprocess.run(["pgrep", "-af", f"{folder}/scratch"]).returncode == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="it needs a network namespace")
def test_each_job_goes_on_from_the_last(tmp_path):
    with running_slurm(tmp_path) as slurm:

        def start(shape: str, ending: str, *options: str) -> tuple[subprocess.Popen, dict]:
            command = ["srun", *shape.split(), *job(tmp_path, *options), *trainer(ending)]
            srun = slurm.start(*command, stdout=subprocess.PIPE)
            assert srun.stdout
            return srun, json.loads(srun.stdout.readline())

        shape = "--nodes=3 --mem=8G --time=120"
        srun, first = start(shape, "tidies", "--reserve=60m", "--save-every=3s")
        assert (first["found"], first["log"]) == (0, ["tidies"])
        assert first["hosts"] == [[node, 4 * GIB] for node in ("n0", "n1", "n2")]

        rival = ["srun", "--mem=1G", *job(tmp_path), "--", "echo", "it ran"]
        refused = slurm.start(*rival, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        assert "another job is using" in refused.communicate()[0] and refused.returncode == 1

        slurm.run("scontrol", "update", f"JobId={first['job']}", "TimeLimit=60")
        assert srun.wait() == OUT_OF_TIME
        assert_nothing_is_left(tmp_path)

        # Slurm sends SIGTERM to the hosts and to etcd too.
        srun, second = start("--nodes=1 --ntasks=2 --mem-per-cpu=6G", "waits")
        assert (second["found"], second["log"]) == (1, ["tidies", "tidied", "waits"])
        assert second["hosts"] == [["n0", 3 * GIB]] * 2
        slurm.run("scancel", second["job"])
        srun.wait()
        eventually(lambda: not slurm.run("squeue", "--noheader"), "the job has ended")
        assert_nothing_is_left(tmp_path)

        srun, third = start("--nodes=2 --mem=8G", "ends")
        assert (third["found"], third["log"]) == (1, [*second["log"], "ends"])
        assert srun.wait() == 3
        assert_nothing_is_left(tmp_path)


def test_without_slurm_and_with_a_damaged_save(tmp_path):
    def run(*words: object) -> subprocess.CompletedProcess[str]:
        command = map(str, [*job(tmp_path, "--memory=4GiB"), *words])
        env = {**os.environ, "PYTHONPATH": "/the/users"}
        return subprocess.run(list(command), env=env, capture_output=True, text=True)

    done = run("--", sys.executable, "-c", "import os; print(os.environ['PYTHONPATH'])")
    assert (done.returncode, done.stdout) == (0, "/the/users\n"), done.stderr
    done = run("--", "no-such-trainer")
    assert done.returncode == 1 and "cannot run no-such-trainer" in done.stderr
    assert run(*trainer("ends")).returncode == 3

    for pack in tmp_path.glob("shared/clusters/store/**/*.pack"):
        pack.unlink()
    done = run("--", "echo", "it ran")
    assert (done.returncode, done.stdout) == (1, "") and "--salvage" in done.stderr
    next_jobs: list[list[str]] = [["--salvage"], []]
    for found, options in enumerate(next_jobs):
        done = run(*options, *trainer("ends"))
        assert (done.returncode, json.loads(done.stdout)["found"]) == (3, found), done.stderr
    assert len(list(tmp_path.glob("shared/salvaged-*"))) == 1
    assert_nothing_is_left(tmp_path)


def test_a_trainer_that_a_script_started_is_stopped_before_the_last_save(tmp_path):
    (objects := tmp_path / "objects").mkdir()
    env = {**os.environ, "COPPICE_OBJECTS": str(objects)}
    script = ["--", "sh", "-c", '"$@"; echo not reached', "sh", PYTHON, "-c", AWAITS_SIGTERM]
    command = list(map(str, [*job(tmp_path, "--memory=2GiB"), *script]))
    with subprocess.Popen(command, env=env, stdout=subprocess.PIPE, text=True) as running:
        assert running.stdout and running.stdout.readline() == "None\n"
        running.terminate()
        assert running.wait() == OUT_OF_TIME
        assert running.stdout.read() == "stopped\n"
    assert not list(objects.iterdir())


def test_slurms_times():
    times = {"0:07": 7, "59:30": 3570, "1:00:00": 3600, "2-00:00:01": 172801, "INVALID": 0}
    assert {text: parse_time_left(text) for text in times} == times


def test_members_are_on_as_many_nodes_as_there_are():
    def members_on(nodes: str) -> list[str]:
        offers = [
            Offer(node, "", [f"{node}{rank}:{port}" for port in range(3)])
            for rank, node in enumerate(nodes)
        ]
        return sorted(choose_members(offers))

    assert members_on("aa") == ["a0:0", "a0:1", "a0:2"]
    assert len({member[0] for member in members_on("aabb")}) == 2
    assert len({member[0] for member in members_on("aaabcd")}) == 3
