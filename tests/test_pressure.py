"""Each way in which a host makes room, and what it does when there is none."""

import itertools
import os
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait

import probe
import pytest
from host_meter import MIB, HostMeter, weigh
from probe import Noise
from small_disk import fill_up, on_a_small_disk
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    with LocalFleet(memory="1GiB") as local:
        yield local


@pytest.fixture
def meter(fleet) -> Iterator[HostMeter]:
    with HostMeter(fleet) as meter:
        yield meter
    meter.assert_within_budget()


def with_probe(fleet: coppice.Fleet) -> coppice.Cluster:
    cluster = fleet.create("minimal", clock="stepped")
    probe.install(cluster)
    return cluster


def test_pages_that_a_guest_frees_are_taken_back(fleet, meter):
    cluster = with_probe(fleet)
    noise = Noise(400, seed=1)
    noise.write(cluster)

    def held_bytes() -> int:
        """Less the pages of the environment that have been read from disk, as more will be."""
        counters = fleet.hosts()[0].counters
        # Pages that were only evicted, perhaps to be read again, must not pass for freed ones.
        paged_in = counters["fetched_pages"] - counters["evicted_pages"]
        return weigh(fleet, cluster).touched_bytes - paged_in * 4096

    before = held_bytes()
    cluster["m0"].exec(f"rm {noise.path}; sleep 60").check()
    assert held_bytes() < before - 350 * MIB


def test_equal_pages_are_kept_once(fleet, meter):
    group = with_probe(fleet).fork(6)
    before = meter.disk_bytes()
    noise = Noise(300, seed=2)
    for copy, machine in zip(group, ["m0", "m1", "m2", "m3", "m4", "m0"]):
        Noise(noise.mebibytes, noise.seed, machine).write(copy)
        assert meter.disk_bytes() < before + 1.5 * noise.mebibytes * MIB
    noise.verify(group[0])
    noise.verify(group[5])


def test_a_paused_cluster_gives_up_its_memory_to_one_that_needs_it(fleet, meter):
    sleeper, hog = with_probe(fleet).fork(2)
    noise = Noise(300, seed=3)
    noise.write(sleeper)
    digest = sleeper.digest()
    sleeper.pause()
    Noise(1800, seed=4).write(hog)
    assert weigh(fleet, sleeper).private_bytes < 3 * MIB
    assert sleeper.digest() == digest
    sleeper.resume()
    noise.verify(sleeper)


def test_a_cluster_that_was_compressed_at_rest_is_like_a_twin_that_never_was(tmp_path):
    def counter(name: str) -> int:
        return fleet.hosts()[0].counters[name]

    def held_bytes(cluster: coppice.Cluster) -> int:
        return cluster.status().activity.account.resident_bytes

    def begin(cluster: coppice.Cluster) -> str:
        # Ten times the 20 MiB or so in its account that compressing it leaves as they are.
        cluster["m0"].exec("seq -f %0500.0f 400000 >/dev/shm/lines", timeout=600).check()
        return cluster.digest()

    def go_on(cluster: coppice.Cluster) -> tuple[list[str], str]:
        script = "echo more >>/dev/shm/lines; md5sum /dev/shm/lines; cat /proc/uptime"
        return probe.run_everywhere(cluster, script), cluster.digest()

    with LocalFleet(memory="1GiB") as local, local.connect() as fleet:
        twin, sleeper, hog = with_probe(fleet).fork(3)
        begun, expected = begin(twin), go_on(twin)
        twin.prune()
        assert begin(sleeper) == begun
        whole_bytes = held_bytes(sleeper)
        time.sleep(11)  # Long enough to count as a rest.
        assert counter("compressed_pages") == 0, "memory is not short yet"

        for seed in itertools.takewhile(
            lambda _: held_bytes(sleeper) > whole_bytes / 4, range(128)
        ):
            Noise(8, seed).write(hog)
        hog.prune()
        assert sleeper.digest() == begun
        sleeper.export(tmp_path / "export")
        assert held_bytes(sleeper) < whole_bytes / 4
        assert sleeper.status().activity.account.spilled_bytes == 0
        assert fleet.check().problems == []

        [child] = sleeper.fork(1)
        assert go_on(child) == go_on(sleeper) == expected
        assert counter("decompressed_pages") * 4096 > 128 * MIB


def test_a_cluster_that_was_compressed_as_it_ran_is_like_a_twin_that_never_was(tmp_path):
    """It writes more than the budget, never rests, and can spill nothing."""

    def overflow(cluster: coppice.Cluster) -> tuple[str, str]:
        script = """cd /dev/shm; head -c 50M /dev/zero >zeros; seq -f %04000.0f 240000 >lines
                    echo more | tee -a zeros >>lines; cksum zeros lines; cat /proc/uptime"""
        return cluster["m0"].exec(script, timeout=600).check().stdout, cluster.digest()

    with on_a_small_disk() as local, local.connect() as fleet, HostMeter(fleet) as meter:
        cluster = with_probe(fleet)
        export = cluster.export(tmp_path / "export")
        with LocalFleet(memory="4GiB") as roomy, roomy.connect() as other:
            expected = overflow(other.import_(export, clock="stepped"))
            assert other.hosts()[0].counters["compressed_pages"] == 0

        ballast = fill_up(meter.store)
        with ThreadPoolExecutor(1) as pool:
            try:
                running = pool.submit(overflow, cluster)
                eventually(running.done, "its cold pages made room", 4 * PATIENCE_S)
            finally:
                ballast.unlink()
        assert running.result() == expected
        assert fleet.hosts()[0].counters["decompressed_pages"] * 4096 > 100 * MIB
        assert fleet.check().problems == []
        meter.assert_within_budget()


def test_replays_after_a_crash_take_no_room_from_clients():
    with LocalFleet(memory="1GiB") as local, local.connect() as fleet:
        sleeper = with_probe(fleet)
        group = sleeper.fork(10)
        sleeper.pause()
        group.exec("head -c 20M /dev/zero | md5sum", machine="m0")
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        with ThreadPoolExecutor(1) as pool:
            recovering = pool.submit(group.exec, "true", machine="m0")
            while not recovering.done():
                sleeper.resume()
                sleeper.pause()
                assert fleet.hosts()[0].reserved_bytes < 11 * 40 * MIB
            assert all(result.ok for result in recovering.result())


def test_replays_of_paused_clusters_reserve_no_more_than_paused_clusters_do():
    """A running cluster's replay only takes the room that the cluster will, and so hides in it."""
    with LocalFleet(memory="1GiB") as local, local.connect() as fleet:
        root = fleet.create("minimal", clock="stepped")
        group = root.fork(10)
        group.exec("head -c 4M /dev/zero | md5sum", machine="m0")
        root.pause()
        group.pause()
        digests = [each.digest() for each in group]
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        with ThreadPoolExecutor(len(group)) as pool:
            recovering = [pool.submit(each.digest) for each in group]
            while wait(recovering, timeout=0.02).not_done:
                assert fleet.hosts()[0].reserved_bytes < 40 * MIB  # What one takes to run.
            assert [each.result() for each in recovering] == digests


def test_on_a_full_disk_only_the_hog_stalls_and_it_goes_on_when_space_returns(tmp_path):
    with on_a_small_disk() as local, local.connect() as fleet, HostMeter(fleet) as meter:
        modest, hog = with_probe(fleet).fork(2)
        ballast = fill_up(meter.store)

        def why_stalled() -> dict[str, str]:
            return {each.cluster: each.stalled for each in fleet.activity() if each.stalled}

        noise = Noise(1200, seed=5)
        with ThreadPoolExecutor(1) as pool:
            try:
                writing = pool.submit(noise.write, hog)
                eventually(lambda: "is full: " in why_stalled().get(hog.id, ""), "the hog stalled")
                assert "over its reservation" in why_stalled()[hog.id]
                assert "is full: " in local.run("status").stdout

                assert [result.stdout for result in modest.exec("echo on")] == ["on\n"] * 5
                with pytest.raises(coppice.BudgetExceeded, match="disk"):
                    modest.fork(8)
                with pytest.raises(coppice.DiskFull):
                    modest["m0"].write("/root/large", os.urandom(4 * MIB))
                assert modest["m0"].exec("test -s /root/large").exit_code == 1
                assert len(fleet.list()) == 3
                assert not writing.done()
            finally:
                ballast.unlink()
            writing.result()

        noise.verify(hog)
        modest.fork(2)
        assert fleet.check().problems == []
        meter.assert_within_budget()
