"""`coppice exec` passes on what is piped to it, also where it does not stream."""

import subprocess

import pytest
from waiting import PATIENCE_S, eventually

from coppice.local import PROGRAM

WAYS = {"stepped": ("stepped", "m0"), "all": ("live", "all"), "json": ("live", "m0 --json")}
SOURCES = {
    "a slow producer": "(sleep 1; echo new) | {exec}",
    "through a wrapper": "(sleep 1; echo new) | timeout 600 {exec}",
    "a producer that has ended": "echo new | (sleep 0.2; {exec}; exit $?)",
    "a named pipe": "mkfifo pipe; (sleep 1; echo new) >pipe & {exec} <pipe; wait",
    "a file": "echo new >input; {exec} <input",
}


@pytest.fixture(autouse=True)
def find_the_fleet(local, monkeypatch) -> None:
    monkeypatch.setenv("COPPICE_DIR", str(local.dir))


@pytest.mark.parametrize("way", WAYS)
def test_input_arrives(fleet, tmp_path, way):
    clock, words = WAYS[way]
    cluster = fleet.create("minimal", clock)
    for number, (source, line) in enumerate(SOURCES.items()):
        command = f"{PROGRAM} exec {cluster.id} {words} -- 'cat >/run/{number}'"
        subprocess.run(
            line.format(exec=command), shell=True, executable="bash", cwd=tmp_path, check=True
        )
        assert cluster["m0"].read(f"/run/{number}") == b"new\n", source


def test_a_pipe_that_was_only_inherited_is_not_waited_for_and_parts_no_siblings(fleet):
    group = fleet.create("minimal", "stepped").fork(2)
    for cluster, stdin in zip(group, [subprocess.PIPE, subprocess.DEVNULL]):
        with subprocess.Popen([PROGRAM, "exec", cluster.id, "m0", "cat"], stdin=stdin) as process:
            assert process.wait(PATIENCE_S) == 0
    assert len(set(group.digests())) == 1


def test_input_that_came_too_late_is_an_error(base):
    script = "touch /run/begun; until [ -e /run/end ]; do sleep 0.1; done"
    command = [str(PROGRAM), "exec", base.id, "m0", "--json", "--", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0) as process:
        eventually(lambda: base["m0"].exec("test -e /run/begun").ok, "it has begun")
        assert process.stdin and process.stdin.write(b"late")
        base["m0"].exec("touch /run/end").check()
        assert process.wait(PATIENCE_S) == 125
