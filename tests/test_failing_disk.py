"""A disk that fails for a while costs time, and nothing else. One that is full is collected."""

import hashlib
import os
import shutil
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import outages
import probe
import pytest
from failing_disk import FailingDisk
from host_meter import MIB, HostMeter
from probe import Noise
from test_pressure import on_a_small_disk
from waiting import eventually

import coppice
from coppice.local import PROGRAM, LocalFleet

# The last number says that only every so-manyth call goes wrong.
FAULTS = [
    *[
        (operation, fault, 1)
        for operation in ["open", "read", "write", "sync", "rename", "unlink", "list", "stat"]
        for fault in ["error", "delay"]
    ],
    ("space", "error", 1),
    ("space", "delay", 1),
    ("read", "short", 1),
    ("write", "short", 1),
    ("list", "short", 1),
    ("read", "nothing", 1),
    ("open", "no such file", 1),
    ("read", "error", 3),
    ("read", "wrong bytes", 3),
    ("sync", "error", 2),
]
KEPT = Noise(24, seed=1, folder="/root")


@pytest.fixture
def disk(tmp_path) -> FailingDisk:
    return FailingDisk(tmp_path)


@pytest.fixture
def local(disk) -> Iterator[LocalFleet]:
    with LocalFleet(memory="1GiB", threads=4, env=disk.env) as local:
        yield local


def count(fleet: coppice.Fleet, counter: str) -> int:
    return fleet.hosts()[0].counters.get(counter, 0)


def packs(store: Path) -> list[Path]:
    return sorted(store.glob("*.pack"))


def keep_a_fork(local: LocalFleet, fleet: coppice.Fleet, *hosts: str) -> coppice.Cluster:
    """It is older than its retained history, so no replay could make its checkpoint again."""
    base = fleet.create("minimal", clock="stepped")
    [kept] = base.fork(1, hosts=hosts)
    probe.install(kept)
    KEPT.write(kept)
    kept.protect()
    base.prune()
    for _ in range(2):
        kept.advance(660)
        local.down()
        local.up()
    return kept


def assert_survives(local: LocalFleet, kept: coppice.Cluster) -> None:
    local.run("down", "--force")
    local.up()
    KEPT.verify(kept)


class Load:
    """Repeats each job on a thread of its own. A job raises at a wrong answer or an error."""

    def __init__(self, *jobs: Callable[[], None]) -> None:
        self._rounds = [0] * len(jobs)
        self._stop = threading.Event()
        self._pool = ThreadPoolExecutor(len(jobs))
        self._running = [self._pool.submit(self._repeat, *each) for each in enumerate(jobs)]

    def __enter__(self) -> "Load":
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        for each in self._running:
            each.result()

    def until(self, condition: Callable[[], object], what: str) -> None:
        eventually(lambda: any(each.done() for each in self._running) or condition(), what)
        for each in self._running:
            if each.done():
                each.result()

    def await_a_round(self) -> None:
        before = list(self._rounds)
        self.until(lambda: all(map(int.__gt__, self._rounds, before)), "every job has ended")

    def _repeat(self, index: int, job: Callable[[], None]) -> None:
        while not self._stop.is_set():
            job()
            self._rounds[index] += 1


def test_each_kind_of_file_operation_fails_in_turn_under_load(local, fleet, disk, rng, long):
    kept = keep_a_fork(local, fleet)
    [hog] = kept.fork(1)
    # Together these exceed the budget, so the host spills and fetches pages all the time.
    spilled = [Noise(48, seed=10 + n) for n in range(20)]
    for noise in spilled:
        noise.write(hog)

    def roll_out() -> None:
        [fork] = kept.fork(1)
        KEPT.verify(fork)
        content = os.urandom(MIB)
        fork["m1"].write("/root/given", content)
        digest = fork["m1"].exec("sha256sum /root/given").stdout.split()[0]
        assert digest == hashlib.sha256(content).hexdigest()
        fork.prune()

    def read_spilled_pages() -> None:
        spilled.append(spilled.pop(0))
        spilled[-1].verify(hog)

    [diary] = kept.fork(1)
    diary.protect()
    written = bytearray()

    def append() -> None:
        more = os.urandom(64 << 10)
        diary["m2"].exec("cat >>/root/diary", stdin=more).check()
        written.extend(more)
        digest = diary["m2"].exec("sha256sum /root/diary").stdout.split()[0]
        assert digest == hashlib.sha256(written).hexdigest()
        time.sleep(0.1)

    folder = local.dir / "hosts/h0"
    with Load(roll_out, read_spilled_pages, append) as load:
        for operation, fault, every in rng.sample(FAULTS, len(FAULTS)):
            began = time.monotonic()
            with disk.failing(operation, fault, folder / "store", every=every):
                load.until(lambda: disk.hits > 0, f"{operation} has met '{fault}'")
                time.sleep(25 if long else 3 if fault == "delay" else 1.2)
            load.await_a_round()
            print(f"{operation}, {fault}: {disk.hits} times in {time.monotonic() - began:.1f} s")

    assert count(fleet, "store_damaged_blobs") == 0
    assert fleet.check().problems == []
    assert_survives(local, kept)
    assert diary["m2"].read("/root/diary") == written
    spilled[0].verify(hog)


@pytest.mark.parametrize(
    "operation, fault",
    [("read", "error"), ("stat", "error"), ("read", "wrong bytes"), ("read", "garbled")],
)
def test_a_host_that_starts_on_a_failing_disk_deletes_nothing(local, fleet, disk, operation, fault):
    kept = keep_a_fork(local, fleet)
    fleet.check()
    local.run("down", "--force")
    store = local.dir / "hosts/h0/store"
    before = packs(store)
    # The newer half has the manifests and branches that lead to the rest.
    with disk.failing(operation, fault, before[len(before) // 2], before[-1]):
        local.up()
        time.sleep(3)
        assert disk.hits > 0 and fleet.check().problems != []
        assert set(before) <= set(packs(store))
    KEPT.verify(kept)
    assert fleet.check().problems == []
    assert_survives(local, kept)


def test_wrong_bytes_that_come_and_go_are_not_damage(local, fleet, disk):
    """A pack's table takes two reads, so every third read can spoil two attempts in a row."""
    fleet.create("minimal", paused=True)
    with disk.failing("read", "wrong bytes", local.dir / "hosts/h0/store", every=3):
        fleet.check()
    assert disk.hits > 0 and count(fleet, "store_damaged_blobs") == 0


def test_clusters_wait_for_a_disk_that_reads_nothing(local, fleet, disk):
    kept = keep_a_fork(local, fleet)
    [doomed] = kept.fork(1, paused=True)
    recoveries = outages.log_of(local, "h0").count("lost a page")
    with ThreadPoolExecutor(1) as pool:
        with disk.failing("read", "error", local.dir / "hosts/h0/store"):
            reading = pool.submit(KEPT.verify, kept)
            doomed.prune()
            eventually(lambda: disk.hits > 0, "a read has failed")
            time.sleep(12)  # Longer than one pack may fail before it is taken for damaged.
            assert not reading.done()
            assert "fails to read" in local.run("doctor").stdout
        reading.result()
    assert outages.log_of(local, "h0").count("lost a page") == recoveries
    assert count(fleet, "store_damaged_blobs") == 0 < count(fleet, "store_failed_reads")
    assert_survives(local, kept)


def test_packs_that_stay_unreadable_are_replaced_from_peers_and_set_aside(disk):
    with LocalFleet("2GiB", 3, 2, disk.env) as local, local.connect() as fleet:
        kept = keep_a_fork(local, fleet, "h0")
        fleet.check()
        store = local.dir / "hosts/h0/store"
        bad = packs(store)[-8:]
        with disk.failing("read", "error", bad[0], bad[-1]):
            KEPT.verify(kept)
            fleet.check()
            eventually(lambda: not set(bad) & set(packs(store)), "the packs have been replaced")
            assert set(store.glob("*.damaged")) <= {pack.with_suffix(".damaged") for pack in bad}
            eventually(lambda: count(fleet, "store_set_aside_bytes") > 0, "they are counted")
            assert "*.damaged" in local.run("doctor").stdout
            for file in store.glob("*.damaged"):
                file.unlink()
            assert fleet.check().problems == []
            assert count(fleet, "store_set_aside_bytes") == count(fleet, "store_pinned_bytes") == 0

        local.run("down", "--force")
        for other in ("h1", "h2"):
            shutil.rmtree(local.dir / "hosts" / other / "store")
        local.up()
        KEPT.verify(kept)


@contextmanager
def with_free_space(store: Path, free_bytes: int) -> Iterator[None]:
    space = os.statvfs(store)
    with open(store / "ballast", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, space.f_bavail * space.f_frsize - free_bytes)
    try:
        yield
    finally:
        (store / "ballast").unlink()


@pytest.fixture
def small() -> Iterator[coppice.Fleet]:
    if subprocess.run(["unshare", "--map-root-user", "--mount", "true"]).returncode != 0:
        pytest.skip("this kernel allows no mount namespace")
    with on_a_small_disk() as local, local.connect() as fleet:
        yield fleet


def checkpoint(fleet: coppice.Fleet, cluster: coppice.Cluster) -> None:
    before = count(fleet, "checkpoints_taken")
    cluster.protect()
    eventually(lambda: count(fleet, "checkpoints_taken") > before, "it has a checkpoint")


def test_a_write_just_after_a_prune_finds_room_on_a_full_disk(small):
    base = small.create("minimal", clock="stepped")
    probe.install(base)
    store = HostMeter(small).store
    for seed in range(2):
        [hog] = base.fork(1)
        Noise(64, seed).write(hog)
        checkpoint(small, hog)
        with with_free_space(store, 250 * MIB):
            with pytest.raises(coppice.DiskFull):
                base["m0"].write("/root/large", os.urandom(MIB))
            hog.prune(force=True)
            base["m0"].write("/root/large", os.urandom(MIB))


def test_packs_are_rewritten_on_a_disk_with_no_room_at_all(small):
    base = small.create("minimal", clock="stepped")
    probe.install(base)
    whole, part = base.fork(2)
    noise = Noise(64, seed=3)
    noise.write(whole)
    noise.write(part)
    # So each pack of the first one's checkpoint has some pages that the second needs.
    keep_a_quarter = r"""open F, "+<", $ARGV[0];
        for (0..4095) { sysseek F, $_ * 16384, 0; syswrite F, "\0" x 12288 }"""
    part["m0"].exec(["perl", "-e", keep_a_quarter, noise.path]).check()
    digest = part["m0"].exec(f"md5sum {noise.path}").stdout
    checkpoint(small, whole)
    checkpoint(small, part)
    small.check()
    meter = HostMeter(small)
    with with_free_space(meter.store, 0):
        before = meter.disk_bytes()
        whole.prune(force=True)
        eventually(lambda: meter.disk_bytes() < before - 40 * MIB, "the packs were rewritten")
    assert small.check().problems == []
    assert part["m0"].exec(f"md5sum {noise.path}").stdout == digest


def test_an_upload_outlasts_a_failing_disk(local, fleet, disk, tmp_path):
    """The client is to blame for this one's mistake, and for none of the disk's."""
    (tmp_path / "broken").mkdir()
    (tmp_path / "broken/cluster.state").write_text("not an export")
    with pytest.raises(coppice.InvalidRequest) as on_a_sound_disk:
        fleet.import_(tmp_path / "broken")
    for operation in ["open", "read", "write", "stat", "list", "make"]:
        with disk.failing(operation, "error", local.dir / "hosts/h0/uploads", max_hits=3):
            with pytest.raises(coppice.InvalidRequest) as refusal:
                fleet.import_(tmp_path / "broken")
        assert disk.hits > 0 and str(refusal.value) == str(on_a_sound_disk.value), operation


def test_an_export_whose_reader_stalls_keeps_no_later_garbage(local, fleet, tmp_path):
    base = fleet.create("minimal", clock="stepped")
    probe.install(base)
    [exported] = base.fork(1)
    meter = HostMeter(fleet)
    digest = exported.digest()
    folder = tmp_path / "export"
    env = {**os.environ, "COPPICE_DIR": str(local.dir)}
    reader = subprocess.Popen([PROGRAM, "export", exported.id, folder], env=env)
    eventually(lambda: any(tmp_path.glob("export*/*")), "the export has begun")
    with outages.stopped(reader.pid):
        exported.prune()
        [passing] = base.fork(1)
        Noise(64, seed=4).write(passing)
        checkpoint(fleet, passing)
        before = meter.disk_bytes()
        passing.prune(force=True)
        eventually(lambda: meter.disk_bytes() < before - 48 * MIB, "the garbage was collected")
    assert reader.wait() == 0
    assert fleet.import_(folder, paused=True).digest() == digest


def test_a_failed_up_removes_nothing_that_it_could_not_examine(local, disk):
    with local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped")
        cluster["m0"].write("/root/note", b"kept")
        local.down()
        (local.dir / "fleet.json").rename(local.dir / "fleet.json.sound")
        (local.dir / "fleet.json").write_text("{")
        with disk.failing("stat", "error", local.dir / "etcd", local.dir / "tls"):
            assert local.run("up").returncode != 0
        (local.dir / "fleet.json.sound").replace(local.dir / "fleet.json")
        with disk.failing("read", "error", local.dir / "fleet.json"):
            assert "Input/output error" in local.run("up").stderr
        local.up()
        assert cluster["m0"].read("/root/note") == b"kept"
