"""An account has its cluster's disk and traffic, and no fork goes where the disk cannot hold it."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from small_disk import fill_up, on_a_small_disk, store_of
from test_admission import counter
from test_copies import checkpoint
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

MIB = 1 << 20
KEPT_BACK = 384 * MIB  # Of the disk, for the journal and for inputs.


def account(cluster: coppice.Cluster) -> coppice.Account:
    return cluster.status().activity.account


def write_noise(clusters: coppice.Cluster | coppice.Group, mib: int) -> None:
    clusters.exec(f"head -c {mib}M /dev/urandom >/dev/shm/noise", "m0")


def leave_free(fleet: coppice.Fleet, free_bytes: int) -> Path:
    """Fills h0's disk until its store may write only so much, and waits until h0 knows."""
    ballast = fill_up(store_of(fleet.hosts()[0]), leaving_bytes=KEPT_BACK + free_bytes)
    eventually(lambda: counter(fleet, "claimable_disk_bytes") < free_bytes + MIB, "it knows")
    return ballast


def test_the_account_follows_the_disk_and_the_traffic_between_hosts():
    with LocalFleet("2GiB", hosts=3, threads=2) as local, local.connect() as fleet:
        parent = fleet.create("minimal", "stepped", host="h0")
        noisy, plain, given = parent.fork(3, hosts=["h0"])
        write_noise(noisy, 24)
        far = noisy.fork(2, hosts=["h1"])
        far.exec("cksum /dev/shm/noise", "m0")
        eventually(
            lambda: sum(account(each).peer_fetched_bytes for each in far) > 24 * MIB,
            "the far siblings are charged for what they inherit",
        )
        assert all(account(each).peer_fetched_bytes < 24 * MIB for each in far), "they share it"

        plain["m0"].exec("seq 3000000 >/dev/shm/text").check()
        given["m0"].write("/dev/shm/input", os.urandom(4 * MIB))
        for each in noisy, plain:
            checkpoint(fleet, each)
        eventually(
            lambda: all(account(each).peer_sent_bytes for each in (noisy, plain, given)),
            "their copies are charged",
        )
        # A preload may take the noise to h2 while the checkpoint is copied, and is charged later.
        eventually(lambda: account(noisy).peer_sent_bytes > 16 * MIB, "its noise is charged")
        assert 24 * MIB < account(noisy).disk_bytes < 32 * MIB
        assert 0 < account(plain).disk_bytes < 12 * MIB, "its 22 MiB are counted as compressed"
        assert 4 * MIB <= account(given).disk_bytes < 5 * MIB
        assert account(noisy).disk_bytes_per_second > 0 == account(noisy).peer_fetched_bytes
        assert "MiB held" in local.run("inspect", noisy.id).stdout


def test_a_fork_that_the_disk_would_not_hold_is_refused_or_waits():
    with on_a_small_disk("2GiB") as local, local.connect() as fleet:
        parent, stranger = (fleet.create("minimal", "stepped") for _ in range(2))
        earlier = parent.fork(2, reseed=True)
        write_noise(earlier, 20)
        for each in earlier:
            checkpoint(fleet, each)
        eventually(
            lambda: all(account(each).disk_bytes > 20 * MIB for each in earlier),
            "their checkpoints are charged",
        )
        assert f'cluster_disk_bytes{{cluster="{earlier[0].id}"}}' in local.run("metrics").stdout
        ballast = leave_free(fleet, 150 * MIB)

        before = fleet.list()
        with pytest.raises(coppice.BudgetExceeded, match="expected to write .* has 1.* MiB free"):
            parent.fork(12)
        assert fleet.list() == before
        assert len(stranger.fork(12)) == 12, "another family is not expected to write as much"

        admitted = parent.fork(5)

        def is_overloaded() -> bool:
            admitted.exec("true", "m0")  # Only clusters in use have a claim.
            try:
                parent.fork(4).prune()
            except coppice.Overloaded as refusal:
                return "still to write" in str(refusal)
            return False

        eventually(is_overloaded, "those that were admitted have the disk first")
        admitted[0].fork(1).prune()  # As for a score, which is never refused.
        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(parent.fork, 12, wait=10 * PATIENCE_S)
            eventually(lambda: counter(fleet, "waiting_forks") == 1, "it waits")
            ballast.unlink()
            assert len(waiting.result()) == 12


def test_siblings_leave_their_parent_for_a_host_that_has_room_on_its_disk():
    with on_a_small_disk(hosts=2) as local, local.connect() as fleet:
        parent = fleet.create("minimal", "stepped", host="h0")
        assert {each.host for each in parent.fork(3)} == {"h0"}
        leave_free(fleet, 0)
        assert {each.host for each in [*parent.fork(3), *parent.fork(1)]} == {"h1"}
        with pytest.raises(coppice.BudgetExceeded, match="On h0, .* to its disk"):
            parent.fork(2, hosts=["h0"])
