"""Two of etcd's three disks are lost, and the fleet goes on from a member that had been down."""

import os
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

import pytest
from backups import small_cluster
from etcd_members import Members, killed_afterwards, peer_port_taken, replace_folder
from outages import free_address, kill, paused
from small_disk import fill_up, on_a_small_disk, store_of
from waiting import PATIENCE_S, eventually, is_stopped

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


def go_on_from(three: Members, survivor: int, *hosts: str) -> None:
    three.cut_power()
    for i in {0, 1, 2} - {survivor}:
        shutil.rmtree(three.folder / str(i))
        three.start(i, "--accept-loss")
    three.start(survivor)
    three.answer(survivor, "get", "key")
    for host in hosts:
        (three.folder / host / "etcd-revision").unlink()


def drain(three: Members, *arguments: str) -> None:
    env = {"COPPICE_DIR": str(three.folder)}
    subprocess.run([PROGRAM, "drain", *arguments], env=env, check=True)


def check_back_after_loss(
    three: Members,
    cluster: coppice.Cluster,
    host: str = "h0",
    survivor: int = 0,
    note: bytes = b"late\n",
    gone: str = "",
) -> None:
    """It has its latest state, takes new inputs, and keeps those through a crash."""
    go_on_from(three, survivor, host)
    with host_of(three, host) as fleet:
        back = fleet.get(cluster.id)
        assert back.protected
        if gone:
            drain(three, gone, "--accept-loss")
        assert back["m0"].read("/run/note") == note
        assert back["m0"].read("/run/large") == LARGE_INPUT
        back["m0"].exec("echo again >>/run/note").check()
        collect(fleet)
    with host_of(three, host) as fleet:
        assert fleet.get(cluster.id)["m0"].read("/run/note") == note + b"again\n"


def test_a_cluster_is_back_at_its_latest_checkpoint(three, tmp_path):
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
        drain(three, "h0")
        collect(fleet)
    shutil.rmtree(three.folder / "h0")
    check_back_after_loss(three, cluster, "h1", gone="h0")


def test_it_is_back_though_that_member_hung_amid_its_checkpoints(three, tmp_path):
    with host_of(three) as fleet:
        cluster = small_cluster(fleet, tmp_path, history=0)
        cluster.protect()
        cluster["m0"].write("/run/large", LARGE_INPUT)
        save(cluster, "echo early >/run/note", tmp_path)
        hung = (three.leader() + 1) % 3
        three.answer(hung, "put", "key", "")
        os.kill(pid := three.pid(hung), signal.SIGSTOP)  # It never goes on.
        eventually(lambda: is_stopped(pid), "that member has stopped")
        for note in "first", "second", "late":
            save(cluster, f"echo {note} >/run/note", tmp_path)
            collect(fleet)
        assert is_stopped(pid)
        three.crash(hung)
    check_back_after_loss(three, cluster, survivor=hung)


def free_what_member_1_names(three: Members, tmp_path) -> coppice.Cluster:
    """An old copy of its folder also stands for the part that a member had been sent so far."""
    with host_of(three) as fleet:
        cluster = outlive_member_0(three, fleet, tmp_path)
        save(cluster, f"{FILL_HOARD}; echo early >/run/note", tmp_path)
        without_hoard = collect(fleet) - HOARD_BYTES // 2
        three.answer(1, "put", "key", "")
        three.back_up(1, tmp_path / "part")
        save(cluster, f"{ERASE_HOARD}; echo latest >/run/note", tmp_path)
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    three.cut_power()
    replace_folder(three.folder / "1", tmp_path / "part")
    return cluster


def test_it_is_back_though_that_member_had_caught_up_in_part(three, tmp_path):
    cluster = free_what_member_1_names(three, tmp_path)
    check_back_after_loss(three, cluster, survivor=1, note=b"latest\n")


def test_forks_with_no_checkpoint_are_back_exactly_as_that_member_knew_them(three, tmp_path):
    """A checkpoint at their cut has replaced the one that the member names."""
    with host_of(three) as fleet:
        parent, without_hoard = hoard(fleet, tmp_path)
        parent["m0"].exec(ERASE_HOARD).check()
        forks = parent.fork(3)
        forks.exec_each([f"echo {each.id} >/run/note" for each in forks], "m0")
        digests = forks.digests()
        three.answer(0, "put", "key", "")
        three.stop(0)
        parent.export(tmp_path / "export")
        shutil.rmtree(tmp_path / "export")
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    go_on_from(three, 0, "h0")
    with host_of(three) as fleet:
        assert [fleet.get(each.id).digest() for each in forks] == list(digests)
        collect(fleet)


def test_a_cluster_gives_up_the_retained_past_that_was_freed_and_no_more(three, tmp_path):
    with host_of(three) as fleet:
        cluster = small_cluster(fleet, tmp_path, history=10)
        cluster.advance(20)
        save(cluster, FILL_HOARD, tmp_path)
        without_hoard = collect(fleet) - HOARD_BYTES // 2
        cluster.advance(10)
        save(cluster, f"{ERASE_HOARD}; echo early >/run/note", tmp_path)
        before = cluster.history()
        three.answer(0, "put", "key", "")
        three.stop(0)
        cluster.advance(10)
        save(cluster, "true", tmp_path)
        cluster.advance(10)
        save(cluster, "true", tmp_path)
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    go_on_from(three, 0, "h0")
    with host_of(three) as fleet:
        back = fleet.get(cluster.id)
        eventually(lambda: fleet.check().problems == [], "nothing that was freed is named")
        earliest = back.history().earliest
        assert earliest > before.earliest
        assert back.fork(1, at=earliest)[0]["m0"].read("/run/note") == b"early\n"


def test_a_cluster_is_not_called_lost_while_a_host_that_may_know_better_is_down(three, tmp_path):
    """Only h1 has notes, so h0 must ask it."""
    with host_of(three, "h0") as fleet, host_of(three, "h1") as both:
        eventually(lambda: sum(each.serving for each in both.hosts()) == 2, "both serve")
        cluster = small_cluster(both, tmp_path, history=0, host="h0")
        save(cluster, FILL_HOARD, tmp_path)
        without_hoard = collect(fleet) - HOARD_BYTES // 2
        three.answer(0, "put", "key", "")
        three.stop(0)
        save(cluster, f"{ERASE_HOARD}; echo late >/run/note", tmp_path)
        eventually(lambda: is_freed_everywhere(fleet, without_hoard), "it is collected")
    (three.folder / "h0/journal-notes").unlink()
    go_on_from(three, 0, "h0", "h1")
    with host_of(three, "h0") as fleet:
        fleet.list()
        with coppice.connect(three.folder, patience=3) as hasty, pytest.raises(coppice.Unavailable):
            hasty.get(cluster.id)["m0"].read("/run/note")
        with host_of(three, "h1"):
            assert fleet.get(cluster.id)["m0"].read("/run/note") == b"late\n"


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


def test_of_two_retired_logs_the_longer_is_taken_back(three):
    """The member that has the shorter calls the roll first."""
    eventually(lambda: not any(three.folder.glob("*/retired")), "all have passed their audits")
    three.crash(0)
    three.answer(1, "put", "key", "confirmed")
    three.cut_power()
    shutil.rmtree(three.folder / "2")
    for i in 0, 1:
        (three.folder / f"{i}/member").rename(three.folder / f"{i}/retired")
    so_far = three.log.stat().st_size
    for i in 0, 2:
        three.start(i, "--accept-loss")
    eventually(lambda: three.log.read_bytes()[so_far:].count(b"no data to vote") >= 2, "they wait")
    three.start(1, "--accept-loss")
    assert three.answer(1, "get", "key").get("count") == 1


def hoard(fleet: coppice.Fleet, folder) -> tuple[coppice.Cluster, int]:
    """A cluster, and a size that the store is under only without that cluster's checkpoint."""
    cluster = small_cluster(fleet, folder, history=0)
    save(cluster, FILL_HOARD, folder)
    return cluster, collect(fleet) - HOARD_BYTES // 2


def is_freed_everywhere(fleet: coppice.Fleet, without_hoard: int) -> bool:
    collect(fleet)
    return all(each.store_bytes < without_hoard for each in fleet.hosts())


def prune_behind_member_0(three: Members, fleet: coppice.Fleet, folder) -> None:
    """Prunes a protected cluster and its forks, and waits until every host has freed them."""
    cluster, without_hoard = hoard(fleet, folder)
    cluster.protect()
    cluster.fork(2)
    three.answer(0, "put", "key", "")
    three.stop(0)
    cluster.prune(recursive=True, force=True)
    eventually(lambda: is_freed_everywhere(fleet, without_hoard), "it is collected")


def listed(fleet: coppice.Fleet) -> list[str]:
    return [each.id for each in fleet.list()]


def test_a_cluster_that_was_pruned_and_freed_is_not_listed_again(three, tmp_path):
    with host_of(three) as fleet:
        kept = fleet.create("minimal", paused=True)
        prune_behind_member_0(three, fleet, tmp_path)
    with host_of(three) as fleet:
        collect(fleet)  # The last notes are those of a process that never saw the cluster.
    go_on_from(three, 0, "h0")
    with host_of(three) as fleet:
        assert listed(fleet) == [kept.id]
        assert fleet.check().problems == []


def test_it_stays_pruned_on_several_hosts(three, tmp_path):
    with host_of(three, "h0"), host_of(three, "h1") as fleet:
        eventually(lambda: sum(each.serving for each in fleet.hosts()) == 2, "both serve")
        prune_behind_member_0(three, fleet, tmp_path)
    go_on_from(three, 0, "h0", "h1")
    with host_of(three, "h0"), host_of(three, "h1") as fleet:
        eventually(lambda: listed(fleet) == [], "they are pruned again")
        assert fleet.check().problems == []


def test_the_later_fork_of_a_pruned_winner_comes_back_in_its_place(three, tmp_path):
    with host_of(three) as fleet:
        winner, without_hoard = hoard(fleet, tmp_path)
        winner.protect()
        three.answer(0, "put", "key", "")
        three.stop(0)
        [better] = winner.fork(1, history=0, labels={"round": "2"})
        better.protect()
        save(better, f"{ERASE_HOARD}; echo better >/run/note", tmp_path)
        digest = better.digest()
        winner.prune(force=True)
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    go_on_from(three, 0, "h0")
    for _ in "at once", "after a crash":
        with host_of(three) as fleet:
            [back] = fleet.list()
            assert (back.id, back.protected, back.labels) == (better.id, True, {"round": "2"})
            assert back.digest() == digest
            [reader] = back.fork(1)
            assert reader["m0"].read("/run/note") == b"better\n"
            reader.prune()
            collect(fleet)


def test_a_later_fork_with_no_checkpoint_of_its_own_keeps_its_line_of_work(three, tmp_path):
    with host_of(three) as fleet:
        winner, without_hoard = hoard(fleet, tmp_path)
        three.answer(0, "put", "key", "")
        three.stop(0)
        [better] = winner.fork(1, history=0)
        save(better, f"{ERASE_HOARD}; echo better >/run/note", tmp_path)
        [heir] = better.fork(1, history=0, labels={"round": "3"})
        winner.prune()
        better.prune()
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    go_on_from(three, 0, "h0")
    with host_of(three) as fleet:
        [back] = fleet.list()
        assert (back.id, back.labels) == (heir.id, {"round": "3"})
        assert back["m0"].read("/run/note") == b"better\n"
        collect(fleet)


@pytest.mark.parametrize("given_up", ["went further", "was pruned"])
def test_a_lost_cluster_takes_no_lead_from_a_history_that_was_given_up(three, tmp_path, given_up):
    """The host's folder is put back as it was in that history. So it stands both for a host that
    was down while etcd went back, and for the loss of every copy that was made since."""
    folder = three.folder / "h0"
    with host_of(three) as fleet:
        cluster, without_hoard = hoard(fleet, tmp_path)
    shutil.copytree(folder, tmp_path / "shared")
    three.answer(0, "put", "key", "")
    three.stop(0)
    with host_of(three) as fleet:
        if given_up == "was pruned":
            fleet.get(cluster.id).prune()
        else:
            for _ in range(3):
                save(fleet.get(cluster.id), f"{ERASE_HOARD}; echo given up >/run/note", tmp_path)
            fleet.get(cluster.id).advance(10)
            save(fleet.get(cluster.id), "true", tmp_path)
        eventually(lambda: collect(fleet) < without_hoard, "it is collected")
    go_on_from(three, 0, "h0")
    folder.rename(tmp_path / "given-up")
    (tmp_path / "shared").rename(folder)
    with host_of(three) as fleet:
        fleet.get(cluster.id)["m0"].exec("echo confirmed >/run/note").check()
    replace_folder(folder, tmp_path / "given-up")
    with host_of(three) as fleet, pytest.raises(coppice.DataLoss):
        fleet.get(cluster.id)["m0"].read("/run/note")


def test_a_pruned_cluster_whose_data_is_left_comes_back_whole(three, tmp_path):
    """An earlier copy of the store stands for a host that was down, and so freed nothing."""
    store = three.folder / "h0/store"
    with host_of(three) as fleet:
        cluster = small_cluster(fleet, tmp_path, history=0)
        save(cluster, "echo early >/run/note", tmp_path)
    shutil.copytree(store, tmp_path / "store")
    three.answer(0, "put", "key", "")
    three.stop(0)
    with host_of(three) as fleet:
        fleet.get(cluster.id).prune()
        collect(fleet)
    replace_folder(store, tmp_path / "store")
    go_on_from(three, 0, "h0")
    with host_of(three) as fleet:
        collect(fleet)
        assert fleet.get(cluster.id)["m0"].read("/run/note") == b"early\n"


def test_a_full_disk_frees_a_replaced_checkpoint_while_a_member_is_down(tmp_path):
    with on_a_small_disk() as local, local.connect() as fleet:
        cluster, without_hoard = hoard(fleet, tmp_path)
        kill(local, "etcd2")
        save(cluster, ERASE_HOARD, tmp_path)
        fill_up(store_of(fleet.hosts()[0]))
        eventually(lambda: fleet.hosts()[0].store_bytes < without_hoard, "it is collected")


def test_a_prune_frees_its_checkpoints_while_a_member_hangs(tmp_path):
    with LocalFleet("1GiB") as local, local.connect() as fleet:
        cluster, without_hoard = hoard(fleet, tmp_path)
        with paused(local, "etcd2"):
            cluster.prune()
            eventually(lambda: fleet.hosts()[0].store_bytes < without_hoard, "it is collected")
