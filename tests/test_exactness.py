"""A fork is its parent, byte for byte, and stays so under the same inputs."""

import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import probe
import pytest

import coppice
from coppice import file_chunks
from coppice.local import LocalFleet


def assert_same_files(one: Path, other: Path) -> None:
    """As `diff -r`, without reading the tens of gigabytes that are holes in both."""
    assert {p.relative_to(one) for p in one.rglob("*")} == {
        p.relative_to(other) for p in other.rglob("*")
    }
    for folder, twin in (one, other), (other, one):
        for chunk in file_chunks.read_folder(folder):
            if (twin / chunk.path).is_file():
                with open(twin / chunk.path, "rb") as file:
                    assert os.fstat(file.fileno()).st_size == chunk.file_bytes, chunk.path
                    same = os.pread(file.fileno(), len(chunk.data), chunk.offset) == chunk.data
                assert same, f"{chunk.path} differs near offset {chunk.offset}"


def assert_same_exports(clusters, reference: Path) -> None:
    def compare(cluster):
        folder = cluster.export(reference.parent / cluster.id)
        try:
            assert_same_files(reference, folder)
        finally:
            shutil.rmtree(folder)

    with ThreadPoolExecutor(3) as threads:
        list(threads.map(compare, clusters))


def fork_in_a_storm_and_compare(fleet: coppice.Fleet) -> tuple[coppice.Group, coppice.Cluster]:
    """Returns 48 forks, and their parent as a replay finds it at the same moment."""
    [host] = fleet.hosts()
    parent = fleet.create("minimal")
    probe.install(parent)
    probe.start_storms(parent, memory_mib=8)
    parent.advance(0.05)
    group = parent.fork(48, paused=True)
    # Whatever the parent does next must not reach them.
    parent.advance(0.05)
    parent.pause()
    [replayed] = parent.fork(1, paused=True, at=group.cut.moment)

    assert group[0].diff(replayed) == [], "a fork differs from the replay"
    assert set(group.digests()) == {replayed.digest()}
    # After a crash of the engine the forks would be replays too, and equal whatever the cut did.
    assert fleet.hosts()[0].engine_pid == host.engine_pid, "the engine crashed"
    return group, replayed


def test_forks_of_a_paused_parent_export_as_it_does(base, tmp_path):
    base.exec("head -c 100000 /dev/urandom > /root/mine")
    base.pause()
    group = base.fork(48, paused=True)
    assert set(group.digests()) == {base.digest()}

    parent, child = base.export(tmp_path / "parent"), group[-1].export(tmp_path / "child")
    for name in "memory", "disk", "network", "clock", "registers":
        assert (child / "m4" / name).is_file()
    assert (child / "m0/memory").stat().st_size == 4 << 30
    assert subprocess.run(["diff", "-r", parent / "m0", child / "m0"]).returncode == 0
    assert_same_files(parent, child)


def test_forks_of_a_parent_that_runs_flat_out_equal_its_replay(fleet, tmp_path, long, rng):
    group, replayed = fork_in_a_storm_and_compare(fleet)
    assert_same_exports(
        group if long else rng.sample(list(group), 3), replayed.export(tmp_path / "parent")
    )


@pytest.mark.parametrize("bug", ["stale-writable-tlb", "late-member"])
def test_that_check_fails_when_a_bug_is_planted(bug):
    with LocalFleet("16GiB", env={"COPPICE_PLANT": bug}) as local, local.connect() as fleet:
        # The comparison must fail, or else the replay's own check of the first run's fingerprint.
        symptom = "a fork differs from the replay|replay has diverged"
        with pytest.raises((AssertionError, coppice.DataLoss), match=symptom) as caught:
            fork_in_a_storm_and_compare(fleet)
        print(f"{bug} was caught by: {caught.value!r:.300}")


def test_a_difference_shows_in_digest_diff_and_export(base, tmp_path):
    group = base.fork(2, clock="stepped")
    group[0]["m1"].exec("echo one > /root/file; sync")
    group[1]["m1"].exec("echo two > /root/file; sync")
    assert group[0].digest() != group[1].digest()
    assert {"m1/memory", "m1/disk"} <= {each.path for each in group[0].diff(group[1])}
    with pytest.raises(AssertionError):
        assert_same_exports([group[0]], group[1].export(tmp_path / "other"))


def test_export_and_import_round_trip(fleet, base, tmp_path):
    base["m3"].exec("echo kept > /dev/shm/note")
    [original] = base.fork(1, clock="stepped")
    imported = fleet.import_(original.export(tmp_path / "export"), clock="stepped")
    assert imported.digest() == original.digest()
    both = fleet.group([original, imported])
    assert [r.stdout for r in both.exec("cat /dev/shm/note", machine="m3")] == ["kept\n"] * 2
    assert imported.digest() == original.digest()


def a_minute_of_work(cluster: coppice.Cluster, think_s: float) -> str:
    began_ns = cluster.clock_ns()["m0"]
    probe.install(cluster)
    probe.start_packets(cluster)
    for step in range(5):
        time.sleep(think_s)
        cluster[f"m{step}"].exec(f"head -c 1M /dev/urandom | tee /root/{step} | sha256sum; sync")
    probe.assert_packets_arrived_exactly_once(cluster)
    cluster.advance(60)
    assert cluster.clock_ns()["m0"] - began_ns > 60e9
    return cluster.digest()


def test_stepped_siblings_stay_identical_whatever_the_threads_and_the_load(fleet):
    stepped = fleet.create("minimal", clock="stepped")
    idle_host = a_minute_of_work(stepped.fork(1)[0], think_s=0)

    hog = fleet.create("minimal")
    probe.install(hog)
    probe.start_storms(hog, memory_mib=8)
    hogs = hog.fork(2) + [hog]
    with ThreadPoolExecutor() as threads:
        loaded_host = list(threads.map(a_minute_of_work, stepped.fork(3), [0, 0.05, 0.2]))
    hogs.prune()

    with LocalFleet("8GiB", threads=1) as local, local.connect() as other:
        one_thread = a_minute_of_work(other.create("minimal", clock="stepped"), think_s=0)

    assert {*loaded_host, one_thread} == {idle_host}


def a_conversation(cluster: coppice.Cluster, think_s: float) -> list[object]:
    """Every way to talk to a cluster, by a client that hesitates. Returns all that it saw."""
    machine, data = cluster["m0"], random.Random(1).randbytes(17 << 20)
    seen: list[object] = []

    def hesitate() -> None:
        time.sleep(random.uniform(0, think_s))

    def note(answer: object) -> None:
        seen.append(answer)
        hesitate()

    note(machine.exec("md5sum", stdin=data[: 3 << 20]).stdout)
    note(machine.exec("echo early; sleep 5", timeout=0.3).stdout)
    machine.write("/root/large", data)
    hesitate()
    note(machine.read("/root/large") == data)
    echo = machine.start("while read line; do echo $line; sleep 0.01; date +%N >&2; done")
    for line in range(5):
        echo.write(f"{line}\n")
        hesitate()
        note(echo.read())
    cluster.pause()
    hesitate()
    cluster.advance(0.37)
    hesitate()
    cluster.resume()
    hesitate()
    note(echo.wait().stderr)
    for output in machine.start("head -c 3M /dev/zero"):
        note(len(output.stdout))
    sleeper = machine.start("sleep 100")
    note(cluster["m1"].exec("sleep 0.1").ended_ns)
    sleeper.kill(15)
    hesitate()
    note(sleeper.wait().exit_code)
    return [*seen, cluster.digest()]


def test_stepped_siblings_stay_identical_however_their_clients_hesitate(base):
    with ThreadPoolExecutor() as threads:
        first, *rest = threads.map(a_conversation, base.fork(3, clock="stepped"), [0, 0.01, 0.05])
    assert rest == [first, first]


def test_siblings_draw_the_same_random_bytes_unless_reseeded(base):
    draw = "od -An -N16 -tx1 /dev/urandom"
    members = len(base.machines)
    assert len(set(probe.run_everywhere(base.fork(8, clock="stepped"), draw))) == members
    reseeded = base.fork(8, clock="stepped", reseed=True)
    assert len(set(probe.run_everywhere(reseeded, draw))) == 8 * members


def test_looking_at_a_cluster_or_forking_it_does_not_change_its_future(base):
    left_alone, pestered = base.fork(2, clock="stepped")
    for _ in range(5):
        for cluster in left_alone, pestered:
            cluster.exec("ls -lR /etc | md5sum >> /root/sums")
        pestered.fork(2).exec("rm /root/sums")
        pestered.digest()
        pestered.status()
    assert pestered.diff(left_alone) == []
