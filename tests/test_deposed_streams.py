"""A host that does not know that it was deposed refuses no input by its stale copy of a task."""

import os
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from audit.calls import ENVIRONMENT
from history.testbed import ISOLATE, Testbed, why_not_isolated
from waiting import eventually

import coppice
from coppice.local import PROGRAM, LocalFleet

Testbed.__test__ = False  # type: ignore[attr-defined]
HEIR_IS_DOWN_S = 6


def feed_across_a_failover(bed: Testbed) -> None:
    owner, heir = bed.hosts
    fleet = coppice.connect(bed.fleet)
    eventually(lambda: sum(each.serving for each in fleet.hosts()) == 2, "both hosts serve")
    root = fleet.create(ENVIRONMENT, "stepped", host=owner.address)
    [cluster] = root.fork(1, hosts=[owner.address], clock="live")
    command = [str(PROGRAM), "exec", "--patience=120s", "-i", cluster.id, "m0", "cat"]
    variables = {**os.environ, "COPPICE_DIR": str(bed.fleet)}
    cat = subprocess.Popen(
        command, env=variables, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    )

    def echo(line: bytes) -> None:
        assert cat.stdin and cat.stdout
        cat.stdin.write(line)
        assert cat.stdout.readline() == line

    echo(b"to the owner\n")
    with bed.dropping([way for each in bed.etcd for way in ((owner, each), (each, owner))]):
        echo(b"to the heir\n")
        echo(b"and more\n")
        heir.kill()
        restart = threading.Timer(HEIR_IS_DOWN_S, heir.start)
        restart.start()
        echo(b"tried at the owner, which has had less\n")
        restart.join()
    assert (cat.communicate()[0], cat.returncode) == (b"", 0)


def test_input_goes_on_though_a_retry_reaches_the_deposed_host(tmp_path):
    if refusal := why_not_isolated():
        pytest.skip(f"it needs user and network namespaces ({refusal})")
    with LocalFleet("2GiB") as local, local.connect() as fleet:
        fleet.create(ENVIRONMENT, paused=True)  # A testbed cannot make a first boot's image.
    subprocess.run([*ISOLATE, sys.executable, "-B", __file__, str(tmp_path)], check=True)


if __name__ == "__main__":
    with Testbed(Path(sys.argv[1]), 2, 3, "1GiB", threads=1) as testbed:
        feed_across_a_failover(testbed)
