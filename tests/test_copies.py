"""What the journal names is on three hosts before it is named, and stays on three."""

import hashlib
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest
from outages import connect_to, joined, kill, log_of, stopped
from test_fleet import Pinned
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

MIB = 1 << 20


@contextmanager
def own_fleet(hosts: int = 3, bug: str = "") -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    with LocalFleet("4GiB", hosts, 2, {"COPPICE_PLANT": bug}) as local, local.connect() as fleet:
        yield local, fleet


def total(fleet: coppice.Fleet, counter: str) -> int:
    return sum(host.counters.get(counter, 0) for host in fleet.hosts())


def store_of(local: LocalFleet, name: str) -> Path:
    return local.dir / "hosts" / name / "store"


def holders(local: LocalFleet, sample: bytes) -> list[str]:
    """Random bytes are stored as they are, so this looks at the disks and asks no host."""

    def holds(store: Path) -> bool:
        try:
            return any(sample in pack.read_bytes() for pack in store.glob("*.pack"))
        except FileNotFoundError:
            return holds(store)

    return sorted(store.parent.name for store in local.dir.glob("hosts/*/store") if holds(store))


def wipe(local: LocalFleet, *names: str) -> None:
    kill(local, *names)
    for name in names:
        shutil.rmtree(store_of(local, name))


def checkpoint(fleet: coppice.Fleet, cluster: coppice.Cluster) -> None:
    before = total(fleet, "checkpoints_taken")
    cluster.protect()
    eventually(lambda: total(fleet, "checkpoints_taken") > before, "it has a checkpoint")


class Treasure:
    """A cluster on h0 with one file that is only in its checkpoint, and one in its large inputs."""

    def __init__(self, fleet: coppice.Fleet, rng) -> None:
        self.files = {name: rng.randbytes(2 * MIB) for name in ["/root/early", "/root/late"]}
        self.samples = [data[MIB + 1000 : MIB + 1032] for data in self.files.values()]
        root = fleet.create("minimal", clock="stepped", host="h0", history=0)
        [self.cluster] = root.fork(1, hosts=["h0"])
        root.prune()
        self.cluster["m0"].write("/root/early", self.files["/root/early"])
        checkpoint(fleet, self.cluster)
        fleet.check()  # Which collects the inputs that the checkpoint replaces.
        self.cluster["m0"].write("/root/late", self.files["/root/late"])
        self.digest = self.cluster.digest()

    def copies(self, local: LocalFleet) -> list[int]:
        return [len(holders(local, sample)) for sample in self.samples]

    def assert_whole(self) -> None:
        assert self.cluster.digest() == self.digest
        [reader] = self.cluster.fork(1)
        assert {name: reader["m0"].read(name) for name in self.files} == self.files
        reader.prune()


def assert_two_of_three_may_be_wiped(local, fleet, rng) -> Treasure:
    treasure = Treasure(fleet, rng)
    wipe(local, "h0", "h1")
    local.up()
    treasure.assert_whole()
    return treasure


def assert_they_are_repaired(local, fleet, treasure, patience_s: float = 120) -> None:
    eventually(lambda: treasure.copies(local) == [3, 3], "there are three copies", patience_s)
    assert fleet.check().problems == []
    wipe(local, "h2", "h0")
    local.up()
    treasure.assert_whole()


def test_two_of_three_holders_may_be_wiped_and_once_repaired_another_two(rng):
    with own_fleet() as (local, fleet):
        assert_they_are_repaired(local, fleet, assert_two_of_three_may_be_wiped(local, fleet, rng))


def test_that_fails_with_one_copy(rng):
    with own_fleet(bug="data.one_copy,data.no_repair") as (local, fleet):
        with pytest.raises(coppice.DataLoss):
            assert_two_of_three_may_be_wiped(local, fleet, rng)


def test_that_fails_without_repair(rng):
    with own_fleet(bug="data.no_repair") as (local, fleet):
        treasure = assert_two_of_three_may_be_wiped(local, fleet, rng)
        with pytest.raises(AssertionError, match="three copies"):
            assert_they_are_repaired(local, fleet, treasure, patience_s=8)


def test_a_disk_that_is_rolled_back_is_brought_up_to_date(rng):
    with own_fleet() as (local, fleet):
        fleet.create("minimal", host="h0")
        fleet.check()
        shutil.copytree(store_of(local, "h1"), local.dir / "old")
        treasure = Treasure(fleet, rng)
        wipe(local, "h1")
        (local.dir / "old").rename(store_of(local, "h1"))
        assert treasure.copies(local) == [2, 2]
        local.up()
        assert_they_are_repaired(local, fleet, treasure)


def test_a_lost_holder_is_replaced_and_the_surplus_goes_when_it_returns(rng):
    # On a busy machine, a sound host could be asked last as one whose disk is slow.
    with own_fleet(hosts=4, bug="data.lenient") as (local, fleet):
        treasure = Treasure(fleet, rng)
        assert [holders(local, sample) for sample in treasure.samples] == [["h0", "h1", "h2"]] * 2
        kill(local, "h1")
        eventually(lambda: treasure.copies(local) == [4, 4], "h3 has copies")
        local.up()
        # The owner's own copy may outlast its release, for as long as its engine pages from it.
        eventually(lambda: treasure.copies(local)[1] == 3, "one host has dropped its copy")
        assert fleet.check().problems == []
        assert min(treasure.copies(local)) == 3
        treasure.assert_whole()


def test_copies_avoid_sharing_a_rack_and_spread_once_racks_are_named(rng):
    with own_fleet(hosts=4) as (local, fleet):
        cluster = fleet.create("minimal", "stepped", host="h0")
        earlier, later = rng.randbytes(64 << 10), rng.randbytes(64 << 10)
        cluster["m0"].write("/root/earlier", earlier)
        assert holders(local, earlier[5000:5100]) == ["h0", "h1", "h2"]

        kill(local, "h0", "h1")
        local.up({"COPPICE_RACK": "first"})
        assert [host.rack for host in fleet.hosts()] == ["first", "first", "", ""]
        cluster["m0"].write("/root/later", later)
        assert holders(local, later[5000:5100]) == ["h0", "h2", "h3"]
        assert fleet.check().problems == []
        assert {"h2", "h3"} < set(holders(local, earlier[5000:5100]))


def test_holders_take_a_new_environment_from_their_own_machines():
    with own_fleet() as (_, fleet):
        fleet.create("minimal", paused=True)
        eventually(lambda: total(fleet, "environments_held") == 3, "all have the environment")
        assert total(fleet, "peer_sent_bytes") < 1 << 20


def test_hosts_that_join_are_given_copies_and_environments_unasked(rng):
    with own_fleet(hosts=1) as (local, fleet):
        treasure = Treasure(fleet, rng)
        with joined(local, "h1"), joined(local, "h2"), joined(local, "h3"):
            eventually(lambda: min(treasure.copies(local)) == 3, "there are three copies")
            eventually(lambda: total(fleet, "environments_held") == 4, "all have the environment")
            assert fleet.check().problems == []
            with connect_to(local, "h3", patience=120) as survivors:
                wipe(local, "h0")
                treasure.cluster = survivors.get(treasure.cluster.id)
                treasure.assert_whole()


def test_a_host_fetches_only_environments_in_use_and_can_be_removed():
    with own_fleet(hosts=3) as (local, fleet):
        fleet.create("minimal", paused=True).prune()
        with joined(local, "h3"):
            eventually(lambda: total(fleet, "environments_held") == 3, "three have it")
            assert fleet.check().problems == []
            time.sleep(2)  # Four rounds of fetching.
            assert not list(store_of(local, "h3").glob("*.pack"))
            fleet.drain("h3")
            with pytest.raises(coppice.InvalidRequest, match="h3 is up, drained"):
                fleet.remove_host("h3")
        eventually(lambda: local.run("hosts", "remove", "h3").returncode == 0, "it is removed")
        assert [host.name for host in fleet.hosts()] == ["h0", "h1", "h2"]
        assert fleet.check().problems == []


def test_a_drained_host_holds_nothing_that_is_needed(rng):
    with own_fleet(hosts=4) as (local, fleet):
        treasure = Treasure(fleet, rng)
        fleet.drain("h1")
        wipe(local, "h1")
        assert treasure.copies(local) == [3, 3]


def damage(local: LocalFleet, name: str, sample: bytes) -> None:
    for pack in store_of(local, name).glob("*.pack"):
        if (at := pack.read_bytes().find(sample)) >= 0:
            with open(pack, "r+b") as file:
                file.seek(at)
                file.write(bytes(len(sample)))


def test_damage_to_one_copy_is_found_by_check_and_mended(rng):
    with own_fleet() as (local, fleet):
        treasure = Treasure(fleet, rng)
        damage(local, "h1", treasure.samples[0])
        assert treasure.copies(local) == [2, 3]
        found = fleet.check()
        assert found.problems == [] and found.repaired
        assert treasure.copies(local) == [3, 3]


def test_three_copies_that_are_each_damaged_add_up_to_a_whole_one(rng):
    with own_fleet() as (local, fleet):
        treasure = Treasure(fleet, rng)
        kill(local, "h0", "h1", "h2")
        for number in range(3):
            at = number * MIB // 2 + 1000
            damage(local, f"h{number}", treasure.files["/root/early"][at : at + 32])
        local.up()
        treasure.assert_whole()
        assert fleet.check().problems == []


def assert_too_few_hosts_weaken_nothing(local, fleet, rng) -> None:
    treasure = Treasure(fleet, rng)
    kill(local, "h2")
    # Work goes on, on two copies, but nothing that has three may be replaced by it.
    [child] = treasure.cluster.fork(1, hosts=["h0"])
    child["m0"].write("/root/more", data := rng.randbytes(MIB))
    taken = total(fleet, "checkpoints_taken")
    child.protect()
    eventually(
        lambda: "3 copies are needed" in log_of(local, "h0")
        or total(fleet, "checkpoints_taken") > taken,
        "a checkpoint has been tried",
    )
    assert "3 copies are needed" in log_of(local, "h0"), "it was recorded on two"
    assert any("2 of 3 copies" in problem for problem in fleet.check().problems)
    local.up()
    eventually(lambda: total(fleet, "checkpoints_taken") > taken, "it has its checkpoint")
    assert fleet.check().problems == []
    wipe(local, "h0", "h1")
    local.up()
    assert child["m0"].read("/root/more") == data


def test_with_too_few_hosts_work_goes_on_and_checkpoints_wait(rng):
    with own_fleet() as (local, fleet):
        assert_too_few_hosts_weaken_nothing(local, fleet, rng)


def test_that_fails_when_checkpoints_do_not_wait(rng):
    with own_fleet(bug="data.checkpoint_on_few") as (local, fleet):
        with pytest.raises(AssertionError, match="recorded on two"):
            assert_too_few_hosts_weaken_nothing(local, fleet, rng)


def assert_collection_spares_what_is_about_to_be_named(local, fleet, rng, watch_s: float) -> None:
    """An input is copied before the engine takes it, and named after. So the engine is held up."""
    cluster = fleet.create("minimal", clock="stepped", host="h0")
    cluster["m0"].exec("true").check()  # If another host took the request, h0 starts it only now.
    data = rng.randbytes(100_000)
    [garbage] = cluster.fork(1, hosts=["h1"])
    owner, other, third = fleet.hosts()
    with ThreadPoolExecutor() as threads, coppice.Fleet(Pinned(local, other.address)) as aside:

        def collections() -> list[int]:
            """A host that is slow to answer shows none."""
            return [host.counters.get("store_collections", -1) for host in aside.hosts()[1:]]

        def all_have_collected(before: list[int]) -> bool:
            assert len(holders(local, data[5000:5032])) == 3, "a copy was collected"
            # One may have been under way. A prune starts three more.
            return all(now >= then + 3 for now, then in zip(collections(), before))

        with stopped(owner.engine_pid):
            # A collection waits for its engine, so none can take a copy before it has been seen.
            with stopped(other.engine_pid, third.engine_pid):
                writing = threads.submit(cluster["m0"].exec, "md5sum", stdin=data)
                eventually(lambda: len(holders(local, data[5000:5032])) == 3, "it has been copied")
            before = eventually(
                lambda: now if min(now := collections()) >= 0 else [], "both answer"
            )
            aside.get(garbage.id).prune()
            eventually(lambda: all_have_collected(before), "the other holders have collected")
            until = time.monotonic() + watch_s
            while time.monotonic() < until:
                assert len(holders(local, data[5000:5032])) == 3, "a copy was collected"
            assert not writing.done()
        assert writing.result().stdout.split()[0] == hashlib.md5(data).hexdigest()
    assert fleet.check().repaired == []
    assert len(holders(local, data[5000:5032])) == 3


# A repair would hide a lost copy, and a restart of the stopped engine would end the wait.
NO_REMEDIES = "data.no_repair,host.wait_for_a_hung_engine"


def test_collection_spares_copies_that_the_journal_is_about_to_name(rng):
    with own_fleet(bug=NO_REMEDIES) as (local, fleet):
        assert_collection_spares_what_is_about_to_be_named(local, fleet, rng, watch_s=10)


def test_that_fails_when_claims_are_ignored(rng):
    with own_fleet(bug=f"{NO_REMEDIES},data.ignore_claims") as (local, fleet):
        with pytest.raises(AssertionError, match="a copy was collected"):
            assert_collection_spares_what_is_about_to_be_named(local, fleet, rng, watch_s=60)


def test_disks_stay_level_over_generations_and_a_clean_stop_checkpoints_all(rng, long):
    with own_fleet() as (local, fleet):
        root = fleet.create("minimal", clock="stepped")
        fleet.check()
        at_first = [host.counters["store_blobs"] for host in fleet.hosts()]
        winner = root
        for generation in range(12 if long else 3):
            group = winner.fork(3, hosts=["h0", "h1", "h2"])
            winner.prune(force=True)
            group.exec("cat > /root/note", machine="m0", stdin=(note := rng.randbytes(MIB // 2)))
            before = total(fleet, "checkpoints_taken")
            [winner] = group.keep(group[generation % 3])  # Which protects it.
            eventually(lambda: total(fleet, "checkpoints_taken") > before, "it has a checkpoint")
        winner["m0"].exec("cat > /root/last", stdin="saved").check()
        local.down()
        local.up(env={"COPPICE_PLANT": "host.replay_without_stdin"})  # So that a replay would fail.
        assert (winner["m0"].read("/root/note"), winner["m0"].read("/root/last")) == (
            note,
            b"saved",
        )
        winner.prune(force=True)
        eventually(
            lambda: [host.counters["store_blobs"] for host in fleet.hosts()] == at_first,
            "only the environment is left on each disk",
        )


def test_a_costly_past_gets_one_checkpoint_for_the_whole_group():
    with own_fleet() as (local, fleet):
        parent = fleet.create("minimal", clock="stepped", host="h0")
        while parent.status().activity.replay_seconds < 6:
            parent.exec("head -c 16M /dev/zero | md5sum")
        parent["m0"].exec("cat > /root/note", stdin="saved").check()
        group = parent.fork(6, hosts=["h0", "h1"])
        eventually(lambda: total(fleet, "checkpoints_taken") == 1, "the cut has a checkpoint")
        assert all(cluster.status().activity.replay_seconds < 1 for cluster in group)
        kill(local, "h0", "h1", "h2")
        local.up(env={"COPPICE_PLANT": "host.replay_without_stdin"})
        assert {cluster["m0"].read("/root/note") for cluster in group} == {b"saved"}


def test_a_cheaper_past_gets_one_too_if_each_of_several_hosts_would_replay_it():
    with own_fleet() as (_, fleet):
        parent = fleet.create("minimal", clock="stepped", host="h0")
        while parent.status().activity.replay_seconds < 2:
            parent["m0"].exec("head -c 16M /dev/zero | md5sum")
        parent.fork(3, hosts=["h0", "h1", "h2"])
        eventually(lambda: total(fleet, "checkpoints_taken") == 1, "the cut has a checkpoint")


def test_a_stream_of_short_lived_forks_does_not_starve_another_clusters_checkpoint():
    with own_fleet(1) as (local, fleet):
        parent, other = fleet.create("minimal", clock="stepped").fork(2)
        while parent.status().activity.replay_seconds < 6:  # Its forks' cuts are then worth saving.
            parent["m0"].exec("while :; do :; done", timeout=0.2)

        def is_checkpointed_amid_forks() -> bool:
            """False if the forks paused for long enough to let any checkpoint through."""
            [neighbour] = other.fork(1)
            neighbour["m0"].exec("true").check()
            starts = [time.monotonic()]
            while f"checkpointed {neighbour.id}" not in log_of(local, "h0"):
                assert time.monotonic() < starts[0] + PATIENCE_S
                starts.append(time.monotonic())
                parent.advance(0.001)  # So that each fork has a cut of its own.
                parent.fork(1).prune()
                neighbour.protect()
            neighbour.prune(force=True)
            starts.append(time.monotonic())
            return all(later < start + 1 for start, later in zip(starts, starts[2:]))

        eventually(is_checkpointed_amid_forks, "a neighbour gets its checkpoint")
