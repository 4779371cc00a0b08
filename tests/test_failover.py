"""A lost host's clusters go on elsewhere, and a host that comes back adds nothing to them."""

import os
import re
import shutil
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import pytest
from etcd_relay import EtcdRelay
from outages import Wire, connect_to, joined, kill, log_of, paused, pid_of
from waiting import eventually

import coppice
from coppice.local import BUILD, LocalFleet

NO_EPOCH_CHECK = "journal.no_fence,journal.no_stamp"


@pytest.fixture
def local(request) -> Iterator[LocalFleet]:
    env = {"COPPICE_PLANT": getattr(request, "param", "")}
    with LocalFleet("4GiB", hosts=3, threads=2, env=env) as local:
        yield local


def note(cluster: coppice.Cluster, line: str) -> None:
    assert cluster["m0"].exec(f"echo {line} >> /run/notes").exit_code == 0


def notes(cluster: coppice.Cluster) -> list[str]:
    return cluster["m0"].exec("cat /run/notes").stdout.split()


def root_on(fleet: coppice.Fleet, host: str) -> coppice.Cluster:
    root = fleet.create("minimal", clock="stepped", host=host)
    note(root, "root")
    return root


def await_adoption(fleet: coppice.Fleet, *lost: str) -> None:
    eventually(lambda: not {c.host for c in fleet.list()} & set(lost), f"{lost} own nothing")


def await_rejoining(local: LocalFleet, name: str, starts: int) -> None:
    eventually(lambda: log_of(local, name).count("serves on") == starts, f"{name} has rejoined")


# It expects two heirs, and on a busy machine one could be passed over as a host that hangs.
@pytest.mark.parametrize("local", ["placement.lenient"], indirect=True)
@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_killed_host_loses_nothing_and_returns_on_any_disk(local, tmp_path, disk):
    with local.connect() as fleet:
        root = root_on(fleet, "h0")
        with paused(local, "h0"):
            shutil.copytree(local.dir / "hosts/h0", tmp_path / "old")
        group = root.fork(6, hosts=["h0"])
        for i, copy in enumerate(group):
            note(copy, f"copy{i}")
        group[0]["m1"].write("/run/large", large := os.urandom(300_000))
        group[0].protect()
        live = group[1].fork(1, clock="live", hosts=["h0"])[0]
        digests = group.digests()

        kill(local, "h0")
        note(live, "later")
        assert notes(live) == ["root", "copy1", "later"]
        assert group.digests() == digests
        assert {cluster.host for cluster in fleet.list()} == {"h1", "h2"}

        shutil.rmtree(local.dir / "hosts/h0")
        if disk == "old":
            shutil.copytree(tmp_path / "old", local.dir / "hosts/h0")
        local.up()
        assert group[0].fork(1, hosts=["h0"])[0]["m1"].read("/run/large") == large

        # This time it is back before anyone has missed it.
        home = group[2].fork(1, hosts=["h0"])[0]
        note(home, "home")
        kill(local, "h0")
        shutil.rmtree(local.dir / "hosts/h0")
        if disk == "old":
            shutil.copytree(tmp_path / "old", local.dir / "hosts/h0")
        local.up()
        assert notes(home) == ["root", "copy2", "home"]
        assert fleet.check().problems == []


def test_clusters_with_many_labels_all_leave_a_lost_host(local):
    """Together their records are over twice the size of a transaction."""
    with local.connect() as fleet:
        root = fleet.create("minimal", paused=True, host="h2")
        for _ in range(4):
            root.fork(
                128, paused=True, hosts=["h2"], labels=dict.fromkeys(map(str, range(250)), "x")
            )
        kill(local, "h2")
        await_adoption(fleet, "h2")
        assert len(fleet.list()) == 513


def test_a_host_that_was_paused_answers_nothing_old_and_rejoins(local):
    with local.connect() as fleet, connect_to(local, "h2") as direct, ThreadPoolExecutor() as pool:
        root = root_on(fleet, "h2")
        stale = direct.get(root.id)
        pid = pid_of(local, "h2")
        with paused(local, "h2"):
            await_adoption(fleet, "h2")
            note(root, "meanwhile")
            child = root.fork(1, hosts=["h0"])[0]
            expected = [root.digest(), root.clock_ns(), {root.id, child.id}]
            questions: list[Callable[[], object]] = [
                stale.digest,
                stale.clock_ns,
                lambda: {c.id for c in direct.list()},
            ]
            answers = [pool.submit(question) for question in questions]
            time.sleep(0.5)
        for answer, right in zip(answers, expected):
            with suppress(coppice.Unavailable):
                assert answer.result() == right

        await_rejoining(local, "h2", starts=2)
        assert notes(root.fork(1, hosts=["h2"])[0]) == ["root", "meanwhile"]
        assert [host.pid for host in fleet.hosts() if host.name == "h2"] == [pid]


def cut_off_a_writer(local: LocalFleet, cut: set[str], plant: str = "") -> None:
    """A host is cut off from etcd while it writes an input.

    If requests are cut, the write arrives after its successor's. The cut comes with that very
    write, since a host has one under way at a time, and any other would keep the input at home.
    """
    with local.connect() as fleet, EtcdRelay(local) as relay, closing(Wire(relay.address)) as wire:
        with joined(local, "far", [wire.address], {"COPPICE_PLANT": plant}):
            root = root_on(fleet, "far")
            write = relay.hold(b"echo unanswered", on_arrival=lambda: wire.cut.update(cut))
            is_late = "requests" in cut
            if not is_late:
                write.released.set()
            with connect_to(local, "far") as direct:
                stale = direct.get(root.id)
                with pytest.raises(coppice.Unavailable):
                    note(stale, "unanswered")
                write.await_arrival()
                await_adoption(fleet, "far")
            note(root, "successor")
            before = notes(root)
            if is_late or "unanswered" not in before:
                assert before == ["root", "successor"]
            else:  # It entered first, but may still have been running beside its successor.
                entered = re.findall(r"echo (\w+)", " ".join(e.detail for e in root.history()))
                assert entered == ["root", "unanswered", "successor"]
                assert before[0] == "root" and sorted(before[1:]) == ["successor", "unanswered"]

            was_committed = write.deliver()
            wire.cut.clear()
            if not plant:  # With the plant, it never learns that it was deposed.
                await_rejoining(local, "far", starts=2)
            kill(local, fleet.get(root.id).host)
            local.up()
            assert notes(root) == before
            assert was_committed != is_late, "a write was committed after its successor's"


@pytest.mark.parametrize("cut", ["requests", "replies", "requests+replies"])
def test_a_host_that_was_cut_off_commits_nothing_and_rejoins(local, cut):
    cut_off_a_writer(local, set(cut.split("+")))


@pytest.mark.parametrize("local", [NO_EPOCH_CHECK], indirect=True)
def test_that_fails_without_the_epoch_check(local):
    with pytest.raises((AssertionError, coppice.Error), match="successor|recovered"):
        cut_off_a_writer(local, {"requests", "replies"}, NO_EPOCH_CHECK)


@pytest.mark.parametrize("point", ["fleet.adoption_planned", "fleet.adoption_recorded"])
def test_the_planner_dies_too(local, point):
    kill(local, "h0")
    local.up(env={"COPPICE_CRASH_AT": point})
    with local.connect() as fleet:
        group = root_on(fleet, "h2").fork(4, hosts=["h0", "h2"])
        digests = group.digests()
        kill(local, "h2")
        await_adoption(fleet, "h0", "h2")
        assert group.digests() == digests


def test_a_second_process_of_one_name_ends_the_first(local, tmp_path):
    with joined(local, "twin") as first:
        shutil.move(local.dir / "hosts/twin", tmp_path)
        with joined(local, "twin") as second:
            assert first.wait(timeout=60) == 1
            assert second.poll() is None


def test_a_wall_clock_that_jumps_harms_nothing(local, tmp_path):
    offset = tmp_path / "offset"
    env = {"LD_PRELOAD": str(BUILD / "test/libwrong_clock.so"), "WRONG_CLOCK": str(offset)}

    def set_clock(days: int) -> None:
        (tmp_path / "next").write_text(str(days * 24 * 3600))
        (tmp_path / "next").replace(offset)

    set_clock(-7000)
    # By its name it is the one that collects, moves the journal's clock and plans adoptions.
    with local.connect() as fleet, joined(local, "a", env=env):
        root = root_on(fleet, "a")
        lasting = root.fork(2, ttl=3600, hosts=["a", "h0"])
        first = root.fork(1, request_id="once")
        first.prune()
        for jump in (10_000, -1):
            set_clock(jump)
            time.sleep(2)
            brief = root.fork(2, ttl=1, hosts=["a", "h0"])
            eventually(lambda: not set(brief) & set(fleet.list()), "the short lives are over")
            assert root.fork(1, request_id="once") == first
            assert set(fleet.list()) == {root, *lasting}

        # Its timeouts still work, or it would wait for ever for this host's answer.
        set_clock(1)
        time.sleep(2)
        with paused(local, "h0"):
            await_adoption(fleet, "h0")
        # It writes this after the transaction, which other hosts may see first.
        eventually(lambda: "h0 is lost" in log_of(local, "a"), "a says that it gave them away")
