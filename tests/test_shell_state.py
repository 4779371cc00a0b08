"""An agent's shell keeps its folder and variables whatever becomes of the machine's files."""

import dataclasses
from collections.abc import Iterator

import pytest
from lock_task import LOCK

from coppice import rl

LOST = "may have lost its changes of folder and variables, so nothing was run. You are now in"


@pytest.fixture(scope="module", params=["root", "nobody"])
def start(local, request) -> Iterator[rl.Episode]:
    task = dataclasses.replace(LOCK, access=rl.Access(user=request.param))
    with local.connect() as fleet, rl.start(fleet, task, looks=True) as start:
        yield start


@pytest.fixture
def episode(start) -> Iterator[rl.Episode]:
    with start.fork()[0] as episode:
        yield episode


def as_root(episode: rl.Episode, script: str) -> None:
    episode.cluster["m0"].exec(script).check()


EMPTY = "rm -f /run/shell-state* /dev/shm/shell-state*"
FILL = f"""{EMPTY}; for each in /run /dev/shm; do mount -o remount,size=8M $each
           ! cat /dev/zero >$each/full; done"""


@pytest.mark.parametrize("harm", [EMPTY, FILL], ids=["emptied", "full"])
def test_the_state_needs_no_file(local, episode, harm):
    episode.act("cd /var; A=1")
    as_root(episode, harm)
    assert episode.act("cd lib; export B=$A$'\\n\\351 2'; C=(3 4)").observation == ""
    as_root(episode, EMPTY)
    recall = "echo $PWD ${C[1]}; printenv B | od -An -tx1"
    with local.connect() as fleet:
        episode.act("wait 1")
        for each in rl.attach(fleet, episode.id, episode.task), episode.fork()[0], episode:
            for action in f"look m0: {recall}", recall:
                assert each.act(action).observation == "/var/lib 4\n 31 0a e9 20 32 0a"


@pytest.mark.parametrize("is_full", [False, True])
def test_what_an_unfinished_action_could_not_save_is_lost_with_notice(episode, is_full):
    episode.act("cd /var")
    if is_full:
        as_root(episode, FILL)
    episode.act("cd /etc; exec true")
    as_root(episode, EMPTY)
    assert "so this look runs in /var" in episode.act("look m0: true").observation
    assert f"{LOST} /var" in episode.act("echo ran").observation
    assert episode.act("pwd").observation == "/var"


def test_a_large_variable_is_kept(episode):
    episode.act("cd /var; A=$(seq 20000)")
    for _ in range(2):
        assert episode.act("echo $PWD ${#A}").observation == "/var 108893"


def test_a_kill_in_a_tight_loop_loses_nothing_without_notice(episode):
    episode.act("for ((;;)); do cd /var; cd /etc; done", timeout=1.5)
    assert LOST in episode.act("echo ran").observation


def test_a_boot_gives_a_new_shell(episode):
    episode.act("cd /var; A=1; exit")
    episode.act("power-cycle m0")
    assert episode.act('[[ $PWD != /var ]] && echo "new$A"').observation == "new"


def test_a_sibling_that_is_given_a_step_is_given_its_shell(start):
    siblings = start.fork(3)
    for each in siblings:
        each.act("cd /var; A=1")
    assert siblings[-1].shared.changes_shared == 1
    assert siblings[-1].act("echo $PWD $A").observation == "/var 1"


def test_a_look_says_that_its_folder_is_gone(episode):
    episode.act("mkdir /tmp/d; cd /tmp/d")
    as_root(episode, "rmdir /tmp/d")
    assert "/tmp/d is gone, so this look runs in" in episode.act("look m0: true").observation


def test_a_folder_that_hangs_stops_only_one_action(episode):
    episode.act("mkdir /tmp/share; cd /tmp/share; A=1")
    # Nothing answers this mount's requests.
    options = "fd=9,rootmode=40000,user_id=0,group_id=0,allow_other"
    mount = f"exec 9<>/dev/fuse; mount -i -t fuse -o {options} none /tmp/share"
    as_root(episode, f"modprobe fuse; {mount} && {{ sleep inf >/dev/null 2>&1 & }}")
    refused = episode.act("echo ran", timeout=5).observation
    assert "does not answer, so nothing was run. You are now in your home" in refused
    assert episode.act("exec true").exit_code == 0
    assert episode.act("[[ $PWD != /tmp/share ]] && echo $A").observation == "1"
