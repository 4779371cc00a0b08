"""All of etcd's members have run on old disks, and an operator puts the right ones back."""

import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from etcd_members import (
    Members,
    is_set_aside,
    killed_afterwards,
    peer_port_taken,
    put_many,
    replace_folder,
)
from outages import stopped
from waiting import eventually, is_stopped


@pytest.fixture
def three(tmp_path) -> Iterator[Members]:
    with killed_afterwards(Members(tmp_path / "fleet")) as members:
        yield members


def start_all(three: Members) -> None:
    for i in range(3):
        three.start(i)
    for i in range(3):
        three.answer(i, "get", "key")


def make_two_histories(three: Members, disks: Path) -> None:
    """The members are stopped. They come to run the longer, and `disks` has the right one."""
    for i in range(3):
        shutil.copytree(three.folder / str(i), disks / f"old{i}")
    start_all(three)
    three.answer(0, "put", "key", "on the right disks")
    for i in range(3):
        three.answer(i, "put", "later", "")
    three.cut_power()
    for i in range(3):
        (three.folder / str(i)).rename(disks / f"right{i}")
        (disks / f"old{i}").rename(three.folder / str(i))
    start_all(three)
    put_many(three.folder, three.addresses[0], 200)


@pytest.mark.parametrize("copied", ["while they were stopped", "before they first ran"])
def test_right_disks_that_come_back_one_at_a_time_are_kept(three, tmp_path, copied):
    three.cut_power()
    for i in range(3) if copied == "before they first ran" else ():
        shutil.rmtree(three.folder / str(i))
        three._run("etcd", f"--dir={three.folder}/{i}", "--found").wait()
    make_two_histories(three, tmp_path)
    for i in range(3):
        three.stop(i)
        replace_folder(three.folder / str(i), tmp_path / f"right{i}")
        three.start(i)
        three.answer(i, "get", "key")
        assert is_set_aside(three.folder / str(i), "on the right disks")

    three.cut_power()  # And then as docs/failures.md says.
    for i in range(3):
        shutil.rmtree(three.folder / f"{i}/member")
        (three.folder / f"{i}/set-aside-1").rename(three.folder / f"{i}/member")
    start_all(three)
    assert three.answer(0, "get", "key")["count"] == 1


def test_without_a_quorum_one_member_does_not_overwrite_the_other_history_of_two(three, tmp_path):
    three.cut_power()
    make_two_histories(three, tmp_path)
    old_term = three.answer(0, "get", "key")["header"]["raft_term"]
    three.cut_power()
    for i in range(3):
        (three.folder / str(i)).rename(tmp_path / f"old{i}")
        shutil.copytree(tmp_path / f"right{i}", three.folder / str(i))
    start_all(three)
    right_term = three.answer(0, "put", "later", "")["header"]["raft_term"]
    put_many(three.folder, three.addresses[0], 100)
    three.cut_power()
    for i in (0,) if old_term > right_term else (1, 2):  # Raft prefers the log of member 0.
        replace_folder(three.folder / str(i), tmp_path / f"old{i}")
    so_far = three.log.stat().st_size
    for i in range(3):
        three.start(i)
    three.await_log("are of two histories", so_far)
    assert not any(map(three.serves, range(3)))


def cut_power_after_an_unconfirmed_put(three: Members) -> tuple[int, str]:
    """Returns the only member that has the put, and its value."""
    for attempt in range(20):  # A leader that has heard from nobody for a second takes no entry.
        first, value = three.leader(), f"never confirmed {attempt}."
        others = [i for i in range(3) if i != first]
        for i in others:
            three.answer(i, "get", "key")
        pids = [three.pid(i) for i in others]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        eventually(lambda: all(map(is_stopped, pids)), "they have stopped")
        assert three.ask(first, "put", "key", value) is None
        logs = (three.folder / f"{first}/member/wal").glob("*.wal")
        if any(value.encode() in log.read_bytes() for log in logs):
            three.cut_power()
            return first, value
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
    raise AssertionError("no leader took the put")


def test_an_unconfirmed_entry_is_kept_and_holds_up_no_quorum(three):
    three.answer(0, "put", "key", "confirmed")
    first, value = cut_power_after_an_unconfirmed_put(three)
    second, third = others = [i for i in range(3) if i != first]
    for i in others:
        three.start(i, "--trust-disk")
    three.answer(second, "put", "later", "")
    three.cut_power()
    replace_folder(three.folder / str(third), None)
    start_all(three)
    assert three.answer(first, "get", "later")["count"] == 1
    assert is_set_aside(three.folder / str(first), value)


def test_without_a_quorum_no_log_is_continued_by_another_foundings_with_the_same_ids(
    three, tmp_path
):
    three.cut_power()
    for i in range(3):
        shutil.rmtree(three.folder / str(i))
        three._run("etcd", f"--dir={three.folder}/{i}", "--found").wait()
    make_two_histories(three, tmp_path)
    three.answer(0, "put", "filler", "")
    three.cut_power()
    for i in 1, 2:
        replace_folder(three.folder / str(i), tmp_path / f"right{i}")
    for i in range(3):
        three.start(i)
    # The two go on by themselves if theirs happened to have more elections.
    eventually(lambda: three.says("are of two histories") or three.serves(1), "they decide")
    logs = three.folder.glob("[12]/member/wal/*.wal")
    assert not any(b"filler" in log.read_bytes() for log in logs)


def lose_a_voter_beside_a_learner(three: Members) -> None:
    three.answer(0, "put", "key", "confirmed")
    three.stop(2)
    with peer_port_taken(three.addresses[2]):
        three.start(2)
        eventually(lambda: any(it.get("isLearner") for it in three.listed(0)), "it has no vote")
        three.answer(0, "put", "later", "")
        three.crash(1)
        three.stop(2)
        three.crash(0)


def test_a_trusted_voter_and_learner_make_a_quorum(three):
    lose_a_voter_beside_a_learner(three)
    so_far = three.log.stat().st_size
    three.start(2, "--trust-disk")
    three.start(0, "--trust-disk")
    three.answer(0, "get", "key")
    own = f'"host":"{three.addresses[0]}"'
    said = [it for it in three.log.read_bytes()[so_far:].decode().splitlines() if own in it]
    assert "Taking the vote" in said[0], "it did not decide at its first roll call"
    assert sum("Resuming from the disk" in it for it in said) == 1, "its first start failed"
    assert three.answer(2, "get", "later")["count"] == 1
    three.answer(2, "put", "latest", "")
    three.start(1)
    assert three.answer(1, "get", "latest")["count"] == 1


def test_two_trusted_voters_that_cannot_hear_each_other_do_not_both_go_on(three):
    """Each voter is paused or down while the other calls the roll."""
    lose_a_voter_beside_a_learner(three)
    with peer_port_taken(three.addresses[2]):  # So the learner's log shows nothing of the removal.
        three.start(2, "--trust-disk")
        three.start(0, "--trust-disk")
        three.answer(0, "put", "latest", "")
        with stopped(three.pid(0), three.processes[0].pid):
            three.stop(2)
            three.start(2)
            three.start(1, "--trust-disk")
            three.await_log("the other voter has gone on without this one")
            assert not three.serves(1)
    for i in range(3):
        assert three.answer(i, "get", "latest")["count"] == 1


def test_a_voter_says_what_to_do_if_it_is_trusted_alone(three):
    lose_a_voter_beside_a_learner(three)
    three.start(0, "--trust-disk")
    three.await_log(f"too few voters, since {three.addresses[1]}")
    replace_folder(three.folder / "1", None)
    three.start(2)
    three.start(1, "--stand-in")
    assert three.answer(1, "get", "key")["count"] == 1


def test_a_voter_whose_database_is_damaged_can_stand_in_beside_a_learner(three):
    lose_a_voter_beside_a_learner(three)
    os.truncate(three.folder / "1/member/snap/db", 8192)
    three.start(0)
    three.start(2)
    three.start(1, "--stand-in")
    assert three.answer(1, "get", "later")["count"] == 1
    assert is_set_aside(three.folder / "1", "confirmed")


def test_a_retired_log_is_set_aside_if_the_others_have_gone_back_since(three, tmp_path):
    for i in 0, 1:
        three.back_up(i, tmp_path / f"copy{i}")
    three.answer(2, "put", "key", "on one disk alone")
    eventually(lambda: not (three.folder / "2/retired").exists(), "it has passed its audit")
    three.stop(2)
    with peer_port_taken(three.addresses[2]):
        three.start(2)
        eventually((three.folder / "2/retired").exists, "it has given up its log")
        three.stop(2)
        three.cut_power()
    for i in 0, 1:
        replace_folder(three.folder / str(i), tmp_path / f"copy{i}")
    start_all(three)
    assert is_set_aside(three.folder / "2", "on one disk alone")


def test_a_damaged_reserved_term_holds_up_no_quorum(three):
    three.cut_power()
    (three.folder / "0/reserved-term").write_text("4294q67296\n")
    start_all(three)
