"""Two of etcd's three disks are lost, and the fleet goes on from a member that had been down."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import pytest
from backups import small_cluster
from etcd_members import Members, killed_afterwards, peer_port_taken, replace_folder
from outages import free_address, kill, paused
from small_disk import fill_up, on_a_small_disk, store_of
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM, LocalFleet

HOARD_BYTES = 48 << 20
FILL_HOARD = f"head -c {HOARD_BYTES} /dev/urandom >/run/hoard"
ERASE_HOARD = f"dd if=/dev/zero of=/run/hoard bs=1M count={HOARD_BYTES >> 20} conv=notrunc"
LARGE_INPUT = os.urandom(100_000)


@pytest.fixture
def three(tmp_path) -> Iterator[Members]:
    with killed_afterwards(Members(tmp_path / "fleet")) as members:
        yield members


@contextmanager
def host_of(three: Members, name: str = "h0", *options: str) -> Iterator[coppice.Fleet]:
    address = free_address()
    (three.folder / "endpoints").write_text(address)
    command = [str(PROGRAM), "host", f"--dir={three.folder}/{name}", f"--listen={address}"]
    command += [f"--name={name}", "--memory=1GiB", "--threads=2", *options]
    with subprocess.Popen(command, env={**os.environ, "COPPICE_DIR": str(three.folder)}) as host:
        try:
            with coppice.connect(three.folder, patience=PATIENCE_S) as fleet:
                yield fleet
        finally:
            host.kill()


def save(cluster: coppice.Cluster, command: str, folder) -> None:
    cluster["m0"].exec(command).check()
    cluster.export(folder / "export")  # Which takes a checkpoint.
    shutil.rmtree(folder / "export")


def collect(fleet: coppice.Fleet) -> int:
    for _ in range(3):
        assert fleet.check().problems == []
    return fleet.hosts()[0].store_bytes


def outlive_member_0(three: Members, fleet: coppice.Fleet, folder) -> coppice.Cluster:
    """A cluster whose checkpoint and large input, as that member knew them, are needed no more."""
    cluster = small_cluster(fleet, folder, history=0)
    cluster.protect()
    for note in "first", "second", "early":
        save(cluster, f"echo {note} >/run/note", folder)
        collect(fleet)
    cluster["m0"].write("/run/large", LARGE_INPUT)
    three.answer(0, "put", "key", "")
    three.stop(0)
    save(cluster, "echo late >/run/note", folder)
    collect(fleet)
    return cluster


def check_back_after_loss(
    three: Members, cluster: coppice.Cluster, host: str = "h0", survivor: int = 0
) -> None:
    three.cut_power()
    for i in {0, 1, 2} - {survivor}:
        shutil.rmtree(three.folder / str(i))
        three.start(i, "--accept-loss")
    three.start(survivor)
    three.answer(survivor, "get", "key")
    (three.folder / host / "etcd-revision").unlink()
    with host_of(three, host) as fleet:
        machine = fleet.get(cluster.id)["m0"]
        assert machine.read("/run/note") == b"early\n"
        assert machine.read("/run/large") == LARGE_INPUT


def test_a_cluster_is_back_as_the_last_member_knew_it(three, tmp_path):
    with host_of(three) as fleet:
        cluster = outlive_member_0(three, fleet, tmp_path)
    with host_of(three) as fleet:
        collect(fleet)
    check_back_after_loss(three, cluster)


@pytest.mark.parametrize("role", ["leader", "follower"])
def test_it_is_back_though_no_host_could_reach_that_member(three, tmp_path, role):
    wanted = 0 if role == "leader" else 1
    member = three.answer(wanted, "get", "key")["header"]["member_id"]

    def leads() -> bool:
        if (leader := three.leader()) != wanted:
            with suppress(ValueError):  # It prints no JSON.
                three.ask(leader, "move-leader", f"{member:x}")
        return leader == wanted

    eventually(leads, "the lead has moved")
    reachable = f"--etcd={free_address()},{three.addresses[1]},{three.addresses[2]}"
    with host_of(three, "h0", reachable) as fleet:
        cluster = outlive_member_0(three, fleet, tmp_path)
    check_back_after_loss(three, cluster)


def test_it_is_back_though_its_host_was_replaced(three, tmp_path):
    with ExitStack() as hosts:
        cluster = outlive_member_0(three, hosts.enter_context(host_of(three)), tmp_path)
        fleet = hosts.enter_context(host_of(three, "h1"))
        eventually(lambda: sum(each.serving for each in fleet.hosts()) == 2, "both serve")
        env = {"COPPICE_DIR": str(three.folder)}
        subprocess.run([PROGRAM, "drain", "h0"], env=env, check=True)
        collect(fleet)
    shutil.rmtree(three.folder / "h0")
    check_back_after_loss(three, cluster, "h1")


@pytest.mark.xfail(strict=True, raises=coppice.DataLoss, reason="only two states of it are kept")
def test_it_is_back_though_that_member_had_caught_up_in_part(three, tmp_path):
    """A copy of another member's folder stands for the log that it had been sent so far."""
    with host_of(three) as fleet:
        cluster = outlive_member_0(three, fleet, tmp_path)
        save(cluster, f"{FILL_HOARD}; echo early >/run/note", tmp_path)
        without_hoard = collect(fleet) - HOARD_BYTES // 2
        three.answer(1, "put", "key", "")
        three.back_up(1, tmp_path / "part")
        save(cluster, ERASE_HOARD, tmp_path)
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    three.cut_power()
    replace_folder(three.folder / "1", tmp_path / "part")
    check_back_after_loss(three, cluster, survivor=1)


@pytest.mark.parametrize("copied", ["nothing", "a part"])
def test_the_last_log_is_used_though_its_member_had_begun_to_rejoin(tmp_path, copied):
    with killed_afterwards(Members(tmp_path / "fleet")) as three:
        three.back_up(0, tmp_path / "part")
        three.answer(0, "put", "key", "confirmed")
        eventually(lambda: not (three.folder / "0/retired").exists(), "it has passed its audit")
        three.stop(0)
        with peer_port_taken(three.addresses[0]):
            three.start(0)
            eventually((three.folder / "0/retired").exists, "it has given up its log")
            three.stop(0)
        if copied == "a part":
            (tmp_path / "part/member").rename(three.folder / "0/member")
        for i in 1, 2:
            three.crash(i)
            shutil.rmtree(three.folder / str(i))
        three.start(0)
        for i in 1, 2:
            three.start(i, "--accept-loss")
        assert three.answer(0, "get", "key")["count"] == 1


def hoard(fleet: coppice.Fleet, folder) -> tuple[coppice.Cluster, int]:
    """A cluster, and a size that the store is under only without that cluster's checkpoint."""
    cluster = small_cluster(fleet, folder, history=0)
    save(cluster, FILL_HOARD, folder)
    return cluster, collect(fleet) - HOARD_BYTES // 2


@pytest.mark.parametrize("until", ["the member is back", "the cluster is pruned"])
def test_a_full_disk_keeps_a_checkpoint_for_a_member_that_is_down(tmp_path, until):
    with on_a_small_disk() as local, local.connect() as fleet:
        cluster, without_hoard = hoard(fleet, tmp_path)
        kill(local, "etcd2")
        save(cluster, ERASE_HOARD, tmp_path)
        ballast = fill_up(store_of(fleet.hosts()[0]))
        with pytest.raises(coppice.DiskFull):
            cluster["m0"].write("/run/more", os.urandom(4 << 20))
        ballast.unlink()
        assert collect(fleet) > without_hoard

        if until == "the member is back":
            local.up()
        else:
            fill_up(store_of(fleet.hosts()[0]))
            cluster.prune()
        eventually(lambda: fleet.hosts()[0].store_bytes < without_hoard, "it is collected")


def test_a_prune_frees_its_checkpoints_while_a_member_hangs(tmp_path):
    with LocalFleet("1GiB") as local, local.connect() as fleet:
        cluster, without_hoard = hoard(fleet, tmp_path)
        with paused(local, "etcd2"):
            cluster.prune()
            eventually(lambda: fleet.hosts()[0].store_bytes < without_hoard, "it is collected")
