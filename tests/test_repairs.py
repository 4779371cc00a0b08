"""A host deletes only what it has proof is not needed, and owes a repair until that is done."""

import os
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest
from failing_disk import FailingDisk
from outages import (
    Wire,
    connect_to,
    etcd_addresses,
    etcdctl,
    free_address,
    joined,
    kill,
    log_of,
    pid_of,
    running,
    stopped,
)
from test_copies import MIB, Treasure, checkpoint, damage, holders, store_of, total, wipe
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import PROGRAM, LocalFleet

# A restart of an engine that a test has stopped would end the wait that it is to cause.
PATIENT = {"COPPICE_PLANT": "host.wait_for_a_hung_engine,data.lenient"}


@pytest.fixture
def disk(tmp_path) -> FailingDisk:
    return FailingDisk(tmp_path)


@contextmanager
def own_fleet(
    hosts: int, env: dict[str, str] | None = None
) -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    with LocalFleet("2GiB", hosts, 2, env) as local, local.connect() as fleet:
        yield local, fleet


def without_past(fleet: coppice.Fleet, count: int = 1, history: float = 0) -> coppice.Group:
    """Once such a cluster has a checkpoint, nothing older can recompute it."""
    root = fleet.create("minimal", clock="stepped", host="h0", history=history)
    group = root.fork(count, hosts=["h0"])
    root.prune()
    return group


def is_alive(local: LocalFleet, name: str) -> bool:
    """Whether its lease holds, or may."""
    reply = etcdctl(local.dir, etcd_addresses(local.dir), "get", f"coppice/tree/alive/{name}")
    return reply is None or "kvs" in reply


def pack_of(local: LocalFleet, digest: str) -> Path:
    """The pack on h0 whose table lists this manifest. A collection may be moving it."""

    def find() -> list[Path]:
        try:
            packs = store_of(local, "h0").glob("*.pack")
            found = [each for each in packs if bytes.fromhex(digest) in each.read_bytes()]
        except FileNotFoundError:
            return []
        return found if len(found) == 1 else []

    return eventually(find, "one pack has the manifest")[0]


def test_holders_that_restart_keep_the_copies_of_a_host_that_they_cannot_ask(rng):
    with own_fleet(2, PATIENT) as (local, fleet), closing(Wire(free_address())) as wire:
        with joined(local, "h2", env=PATIENT, behind=wire), ThreadPoolExecutor() as threads:
            cluster = fleet.create("minimal", clock="stepped", host="h2")
            cluster["m0"].exec("true").check()
            data = rng.randbytes(400_000)  # A smaller pack could be kept for its other blobs.
            with stopped(fleet.hosts()[2].engine_pid), connect_to(local, "h0", 120) as aside:
                writing = threads.submit(cluster["m0"].exec, "cat >/root/file", stdin=data)
                eventually(lambda: len(holders(local, data[5000:5032])) == 3, "it has been copied")
                wire.cut = {"requests"}
                try:
                    kill(local, "h0", "h1")
                    local.up()

                    def both_have_collected() -> bool:
                        others = aside.hosts()[:2]
                        return all(each.counters.get("store_collections", 0) for each in others)

                    eventually(both_have_collected, "both have collected")
                    assert holders(local, data[5000:5032]) == ["h0", "h1", "h2"]
                finally:
                    wire.cut = set()
            writing.result().check()
            assert cluster["m0"].read("/root/file") == data


def test_a_host_that_stays_down_does_not_stop_the_collections_of_one_that_restarts(rng):
    with own_fleet(3) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        with joined(local, "h3"):
            pass
        kill(local, "h1")
        local.up()
        cluster.prune()
        eventually(lambda: holders(local, data[5000:5032]) == [], "it has been collected")


def test_doctor_says_that_copies_are_missing_until_they_have_been_made(disk, rng):
    with own_fleet(3, disk.env) as (local, fleet):
        treasure = Treasure(fleet, rng)
        wipe(local, "h1")
        with disk.failing("sync", "delay", store_of(local, "h1") / "0"):
            local.up()
            eventually(lambda: disk.hits, "the repair has begun")
            eventually(lambda: total(fleet, "objects_short_of_copies"), "a host says so", 30)
            assert "Every checkpoint has its copies" not in local.run("doctor").stdout
        eventually(
            lambda: "Every checkpoint has its copies" in (said := local.run("doctor").stdout)
            and "3 hosts serving" in said,
            "doctor is content",
        )
        assert treasure.copies(local) == [3, 3]


def test_a_surplus_copy_is_kept_once_the_other_holders_have_gone(rng):
    # A survey by h3 would race with its collection to take the copies back.
    no_survey = {"COPPICE_PLANT": PATIENT["COPPICE_PLANT"] + ",data.no_repair"}
    with own_fleet(4, PATIENT) as (local, fleet), connect_to(local, "h3", 120) as last:
        kill(local, "h3")
        local.up(no_survey)
        [cluster] = without_past(fleet)
        samples = []
        for _ in range(16):  # The copy on h3 is the surplus one with a chance of a quarter.
            cluster["m0"].exec("cat >/dev/null", stdin=(data := rng.randbytes(300_000))).check()
            samples.append(data[5000:5032])

        def copies() -> list[list[str]]:
            packs = {name: b"".join(small_packs(local, name)) for name in ["h0", "h1", "h2", "h3"]}
            return [[name for name in packs if sample in packs[name]] for sample in samples]

        kill(local, "h1")
        eventually(lambda: all("h3" in each for each in copies()), "h3 has copies")
        # A collection waits for its engine, so h3 can only take note of what is surplus.
        hosts = last.hosts()
        with stopped(hosts[3].engine_pid):
            command = [
                str(PROGRAM),
                "host",
                f"--dir={hosts[1].dir}",
                f"--listen={hosts[1].address}",
            ]
            env = {**os.environ, "COPPICE_DIR": str(local.dir)}
            with subprocess.Popen([*command, "--memory=2GiB", "--threads=2"], env=env) as h1:
                try:
                    eventually(lambda: any(len(each) == 3 for each in copies()), "some have gone")
                finally:
                    h1.kill()
            kill(local, "h0", "h2")
            alive = ["get", "--prefix", "coppice/tree/alive/"]
            eventually(
                lambda: (etcdctl(local.dir, etcd_addresses(local.dir), *alive) or {}).get("count")
                == 1,
                "their leases have lapsed",
            )
            time.sleep(1)  # For h3 to hear of it. If it has not, it only knows less.
        last.hosts()
        for _ in range(15):  # A collection is due, once the last one's rest is over.
            assert all("h3" in each for each in copies())
            time.sleep(1)


def test_a_survey_that_outlasts_the_removal_of_the_other_holder_drops_nothing(disk, rng):
    with own_fleet(2, disk.env) as (local, fleet):
        root = fleet.create("minimal", clock="stepped", history=0, host="h1")
        kept = root.fork(8, hosts=["h1"], reseed=True)  # Each is dropped with a chance of a half.
        root.prune()
        # Each result fills a pack. Smaller garbage can linger in a shared one.
        command = "head -c 400000 /dev/urandom | tee /root/file"
        files = [cluster["m0"].exec(command).check().stdout_bytes for cluster in kept]
        scratch = fleet.create("minimal", clock="stepped", host="h1")
        scratch["m0"].exec("cat >/dev/null", stdin=(data := rng.randbytes(400_000))).check()
        sample = data[5000:5032]
        local.down()
        for pack in store_of(local, "h1").glob("*.pack"):
            if sample in pack.read_bytes() and pack.stat().st_size < MIB:
                pack.unlink()

        with disk.failing("sync", "delay", store_of(local, "h1") / "0"):
            local.up()
            eventually(lambda: disk.hits, "the survey has counted, and writes what h1 lacked")
            wipe(local, "h0")
            # A drain would wait for the survey, unless it went through an earlier release.
            mark = ["put", "coppice/tree/drained/h0", "finished"]
            assert etcdctl(local.dir, etcd_addresses(local.dir), *mark)
            eventually(lambda: local.run("hosts", "remove", "h0").returncode == 0, "it is removed")
        eventually(lambda: total(fleet, "objects_short_of_copies") == 0, "the survey has ended")
        scratch.prune()
        eventually(lambda: holders(local, sample) == [], "a collection has followed it")

        kill(local, "h1")
        local.up()
        assert [cluster["m0"].read("/root/file") for cluster in kept] == files


def small_packs(local: LocalFleet, name: str) -> list[bytes]:
    try:
        packs = store_of(local, name).glob("*.pack")
        return [pack.read_bytes() for pack in packs if pack.stat().st_size < MIB]
    except FileNotFoundError:
        return small_packs(local, name)


@pytest.mark.parametrize("ending", ["crash", "clean stop", "stop while writes fail"])
def test_a_repair_that_fails_stays_owed(disk, rng, ending):
    with own_fleet(1, disk.env) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        digest = cluster.digest()
        with disk.failing("write", "error", store_of(local, "h0")):
            pack = pack_of(local, digest)
            os.truncate(pack, pack.read_bytes().index(bytes.fromhex(digest)))
            assert any(cluster.id in problem for problem in fleet.check().problems)
            if ending == "stop while writes fail":
                down = local.run("down")
                assert down.returncode != 0 and "may be lost" in down.stderr
            if ending == "crash":
                assert "yet to repair" in local.run("doctor").stdout
        if ending == "crash":
            eventually(lambda: total(fleet, "store_repairs_owed") == 0, "it has been repaired")
            kill(local, "h0")
        else:
            local.down()
        local.up()
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("damage", ["a pack is cut short", "the store is deleted"])
def test_a_lone_host_finds_damage_that_nothing_has_read_before_it_gives_up_its_memory(rng, damage):
    with own_fleet(1) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        pack = pack_of(local, cluster.digest())
        if damage == "a pack is cut short":
            os.truncate(pack, 4096)
        else:
            shutil.rmtree(pack.parent)
            assert "still running" in local.run("down").stderr
            pack.parent.mkdir()
            eventually(lambda: not running(pid_of(local, "h0")), "it has saved all and stopped")
        local.down()
        local.up()
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("reader", ["a command", "the last save"])
def test_a_cluster_outlives_the_loss_of_environment_pages_that_it_never_read(disk, rng, reader):
    env = disk.env | {"COPPICE_PLANT": "host.no_repair_job"}  # Which might win the race.
    with own_fleet(1, env) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        with disk.failing("write", "error", store_of(local, "h0")):
            for pack in store_of(local, "h0").glob("*.pack"):
                with suppress(FileNotFoundError):
                    os.truncate(pack, pack.stat().st_size // 3)
            if reader == "a command":
                cluster["m0"].exec("cat /usr/bin/[a-f]* | md5sum").check()
            else:
                os.kill(host := pid_of(local, "h0"), signal.SIGTERM)
                eventually(lambda: "last copy" in log_of(local, "h0"), "the host stays")
        if reader == "the last save":
            eventually(lambda: not running(host), "it has saved all and stopped")
        local.down()
        local.up()
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("neighbour", ["is drained", "has the same damage"])
def test_so_does_a_host_whose_neighbour_has_no_sound_copy(rng, neighbour):
    with own_fleet(2) as (local, fleet):
        if neighbour == "is drained":
            fleet.drain("h1")
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        manifest = bytes.fromhex(cluster.digest())
        for pack in local.dir.glob("hosts/*/store/*.pack"):
            if manifest in pack.read_bytes():
                os.truncate(pack, 4096)
        local.down()
        local.up()
        assert cluster["m0"].read("/root/file") == data


def test_doctor_reports_a_lone_host_that_has_started_without_its_store(rng):
    with own_fleet(1) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", rng.randbytes(MIB))  # Too large for etcd to replay.
        local.down()
        store_of(local, "h0").rename(local.dir / "unmounted")
        local.up()
        eventually(lambda: "yet to repair" in local.run("doctor").stdout, "doctor says so")


def test_a_pack_that_is_missing_at_the_start_costs_nothing_once_it_is_back(rng):
    with own_fleet(1) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(8 * MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        digest = cluster.digest()
        local.down()
        pack = pack_of(local, digest)
        aside = pack.rename(local.dir / "aside")

        local.up()
        assert any(cluster.id in problem for problem in fleet.check().problems)
        other = fleet.create("minimal", clock="stepped")
        other["m0"].write("/root/file", rng.randbytes(MIB))
        fleet.check()
        assert not pack.exists(), "its name was used again"
        aside.rename(pack)
        assert fleet.check().problems == []
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize(
    "lost, patience_s",
    [
        ("some pages", PATIENCE_S),
        pytest.param(
            "its manifest",
            10,
            marks=pytest.mark.xfail(
                reason="a restarted host frees nothing older while a checkpoint's top is lost",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_a_restarted_host_frees_what_was_pruned_though_a_cluster_is_lost(rng, lost, patience_s):
    with own_fleet(1) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(24 * MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        digest = cluster.digest()
        other = fleet.create("minimal", clock="stepped")
        other["m0"].exec("cat >/dev/null", stdin=(garbage := rng.randbytes(8 * MIB))).check()
        sample = garbage[5000:5032]
        local.down()
        if lost == "some pages":
            # A save writes its pages first, so the earliest pack that has these has no branch.
            samples = [data[at : at + 32] for at in range(0, len(data), MIB)]
            for pack in sorted(store_of(local, "h0").glob("*.pack")):
                if any(map(pack.read_bytes().__contains__, samples)):
                    pack.unlink()
                    break
        else:
            pack_of(local, digest).unlink()

        local.up()
        assert any(cluster.id in problem for problem in fleet.check().problems)
        if lost == "its manifest" and not holders(local, sample):
            pytest.skip("it was collected before the restart")
        other.prune()
        eventually(lambda: holders(local, sample) == [], "it has been collected", patience_s)


def test_packs_that_are_put_back_into_an_empty_store_wait_for_their_manifest(rng, tmp_path):
    with own_fleet(1) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(24 * MIB))
        checkpoint(fleet, cluster)
        digest = cluster.digest()
        local.down()
        top, store = pack_of(local, digest).name, store_of(local, "h0")
        for pack in list(store.glob("*.pack")):
            shutil.move(pack, tmp_path)

        def put_back(*packs: Path) -> None:
            for pack in packs:
                shutil.move(pack, store / "arriving")
                (store / "arriving").rename(store / pack.name)

        local.up()
        assert fleet.check().problems
        put_back(*(pack for pack in tmp_path.glob("*.pack") if pack.name != top))
        for _ in range(2):  # Each collects the store.
            assert fleet.check().problems
        put_back(tmp_path / top)
        assert fleet.check().problems == []
        assert cluster["m0"].read("/root/file") == data


@pytest.mark.parametrize("fault", ["wrong bytes", "garbled"])
def test_wrong_bytes_for_a_while_cost_no_part_of_a_retained_past(disk, fault):
    with own_fleet(1, disk.env) as (local, fleet):
        [cluster] = without_past(fleet, history=10)
        digests = []
        for _ in range(3):
            cluster["m0"].exec("head -c 8M /dev/urandom >/dev/shm/file").check()
            cluster.advance(10)
            digests.append(cluster.digest())
            local.down()  # Which takes a checkpoint.
            local.up()
            if len(digests) == 2:
                cluster.advance(1)
                past = cluster.clock_ns()["m0"] / 1e9
        [expected] = cluster.fork(1, at=past)
        digest = expected.digest()
        expected.prune()
        assert fleet.check().problems == []
        local.down()
        local.up()

        with disk.failing("read", fault, pack_of(local, digests[1])):
            found = fleet.check()
            fleet.check()
            assert found.problems or "recomputed" in log_of(local, "h0")
        assert fleet.check().problems == []
        cluster.advance(8)
        local.down()
        local.up()
        fleet.check()  # The past now begins at the checkpoint that was misread.
        assert cluster.fork(1, at=past)[0].digest() == digest


def test_a_disk_that_keeps_giving_the_same_wrong_bytes_is_not_called_a_loss(disk, rng):
    with own_fleet(1, disk.env) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        digest = cluster.digest()
        local.down()
        local.up()

        def is_whole() -> bool:
            with suppress(coppice.DataLoss, coppice.Unavailable):
                return cluster["m0"].read("/root/file") == data
            return False

        try:
            with disk.failing("read", "wrong bytes", pack_of(local, digest)):
                with local.connect(patience=5) as hasty, suppress(coppice.Unavailable):
                    assert hasty.get(cluster.id)["m0"].read("/root/file") == data
        finally:
            assert disk.hits
            eventually(is_whole, "nothing was lost")


@pytest.mark.xfail(
    reason="a disk that gives the same wrong bytes however it is read is taken to hold them",
    raises=coppice.DataLoss,
    strict=False,
)
def test_a_disk_that_spoils_the_same_offsets_in_every_read_is_not_called_a_loss(disk):
    with own_fleet(1, disk.env) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].exec("echo saved >/root/file").check()
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        digest = cluster.digest()
        local.down()
        with disk.failing("read", "garbled", pack_of(local, digest)):
            local.up()
            with local.connect(patience=5) as hasty, suppress(coppice.Unavailable):
                assert hasty.get(cluster.id)["m0"].read("/root/file") == b"saved\n"


def test_misreads_that_look_like_damage_bring_advice_to_test_the_disk(disk, rng):
    with own_fleet(1, disk.env) as (local, fleet):
        [cluster] = without_past(fleet)
        cluster["m0"].write("/root/file", data := rng.randbytes(MIB))
        checkpoint(fleet, cluster)
        assert fleet.check().problems == []
        digest = cluster.digest()
        local.down()
        with disk.failing("read", "garbled", pack_of(local, digest)):
            local.up()
            with pytest.raises(coppice.DataLoss, match="Test the disks .* `coppice check`"):
                cluster["m0"].read("/root/file")
        assert fleet.check().problems == []
        assert cluster["m0"].read("/root/file") == data


def test_a_lone_host_records_no_checkpoint_over_damage_that_nothing_has_met(rng):
    with own_fleet(1) as (local, fleet):
        first, second = group = without_past(fleet, 2)
        # Both make the same bytes, which are in no input.
        command = "head -c 2M /dev/urandom >/root/file; od -An -tx1 -j1280000 -N32 /root/file"
        [printed] = {each.check().stdout for each in group.exec(command, machine="m0")}
        sample = bytes.fromhex(printed)
        checksum = second["m0"].exec("md5sum /root/file").stdout
        checkpoint(fleet, first)
        with stopped(fleet.hosts()[0].pid):
            assert holders(local, sample)
            while holders(local, sample):
                damage(local, "h0", sample)
        second.protect()
        eventually(lambda: f"checkpointed {second.id}" in log_of(local, "h0"), "it has one too")
        kill(local, "h0")
        assert holders(local, sample) == ["h0"]
        local.up()
        assert second["m0"].exec("md5sum /root/file").stdout == checksum


def test_more_checks_at_once_than_the_daemon_has_threads_are_all_answered():
    with own_fleet(1) as (local, fleet), ThreadPoolExecutor(100) as threads:
        checks = [threads.submit(fleet.check) for _ in range(100)]
        try:
            eventually(lambda: all(each.done() for each in checks), "all have been answered")
        except AssertionError:
            local.run("down", "--force")
            raise
        assert all(each.result().problems == [] for each in checks)


def test_packs_can_be_put_back_from_a_backup_after_work_on_a_new_disk(tmp_path, rng):
    def keep(data: bytes) -> coppice.Cluster:
        cluster = fleet.create("minimal", clock="stepped", history=0)
        cluster["m0"].write("/root/file", data)
        cluster.protect()
        local.down()
        return cluster

    with own_fleet(1) as (local, fleet):
        store = store_of(local, "h0")
        old = keep(first := rng.randbytes(8 * MIB))
        shutil.copytree(store, backup := tmp_path / "backup")
        shutil.rmtree(store.parent)
        local.up()
        new = keep(second := rng.randbytes(2 * MIB))

        for pack in backup.glob("*.pack"):
            assert not (store / pack.name).exists()
            shutil.copy(pack, store)
        local.up()
        assert old["m0"].read("/root/file") == first
        assert new["m0"].read("/root/file") == second
