"""A replay is checked against memory and disks, and not only against registers."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from test_recovery import counter, crash, own_fleet
from waiting import eventually

import coppice

# Each changes one byte that Linux never reads, in every replay.
WRONG_BYTES = [("replay.wrong_memory_byte", "memory is"), ("replay.wrong_disk_byte", "disks are")]


@contextmanager
def awaiting_digests(fleet: coppice.Fleet, count: int) -> Iterator[None]:
    wanted = counter(fleet, "digests_recorded") + count
    yield
    eventually(lambda: counter(fleet, "digests_recorded") >= wanted, "the digests are recorded")


@pytest.mark.parametrize(("bug", "what"), WRONG_BYTES)
def test_a_wrong_byte_is_found_where_a_cluster_was_left_alone(bug, what):
    with own_fleet(bug) as (local, fleet, base):
        with awaiting_digests(fleet, 1):
            base["m0"].exec("echo saved > /root/note").check()
        # The digest is now in the middle of the history that is replayed.
        base["m0"].exec("true").check()
        crash(local)
        with pytest.raises(coppice.DataLoss, match=f"{base.id}.*diverged.*its {what} not"):
            base["m0"].read("/root/note")


@pytest.mark.parametrize(("bug", "what"), WRONG_BYTES)
def test_a_wrong_byte_is_found_at_a_fork(bug, what):
    with own_fleet(bug) as (local, fleet, base):
        base["m0"].exec("echo saved > /root/note").check()
        with awaiting_digests(fleet, 2):
            siblings = base.fork(2)
            base.prune()
        crash(local)
        for sibling in siblings:
            with pytest.raises(coppice.DataLoss, match=f"{sibling.id}.*diverged.*its {what} not"):
                sibling["m0"].read("/root/note")


def test_a_faithful_replay_passes_however_it_was_cut_and_shared():
    with own_fleet() as (local, fleet, base):
        write = "head -c 8M /dev/urandom > /root/data; sync; md5sum < /root/data"
        written = base["m0"].exec(write).check().stdout
        with awaiting_digests(fleet, 3):
            live, stepped = base.fork(1)[0], base.fork(1, clock="stepped")[0]
            paused = base.fork(1, paused=True)[0]
            base.prune()
        with awaiting_digests(fleet, 2):
            for cluster in (live, stepped):
                cluster["m0"].exec("cp /root/data /root/copy; sync").check()
        for _ in range(2):
            crash(local)
            paused.resume()
            for cluster in (live, stepped, paused):
                assert cluster["m0"].exec("md5sum < /root/data").stdout == written
        assert not fleet.check().problems
