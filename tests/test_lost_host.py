"""What the other hosts go on doing, and take on, while one is lost."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from threading import Thread

from outages import Wire, etcd_addresses, free_address, joined, kill, log_of
from waiting import PATIENCE_S, eventually

from coppice.local import LocalFleet


def test_history_and_diff_answer_without_an_unrelated_host():
    with LocalFleet("2GiB", 4, threads=1) as local, local.connect(patience=20) as fleet:
        root = fleet.create("minimal", clock="stepped", host="h0")
        [plain] = root.fork(1, hosts=["h0"])
        root["m0"].write("/root/file", os.urandom(100_000))
        root.protect()
        eventually(lambda: fleet.hosts()[0].counters.get("checkpoints_taken"), "it is saved")
        [child] = root.fork(1, hosts=["h0"])
        root.prune(force=True)

        def is_collected() -> bool:
            fleet.check()
            return "no longer kept" in repr(child.history())

        eventually(is_collected, "the large input has been collected")
        fleet.check()
        before = child.history(), child.diff(plain)
        kill(local, "h3")
        assert (child.history(), child.diff(plain)) == before


def test_a_lost_host_fails_over_though_another_has_taken_its_address():
    with (
        LocalFleet("1GiB", hosts=2, threads=1) as local,
        local.connect(patience=PATIENCE_S) as fleet,
        closing(Wire(free_address())) as wire,
    ):
        with joined(local, "old", behind=wire):
            cluster = fleet.create("minimal", clock="stepped", host="old")
            cluster["m0"].exec("echo saved > /root/note").check()
        with joined(local, "new", behind=wire):
            assert cluster["m0"].read("/root/note", deadline=PATIENCE_S) == b"saved\n"
            local.json("drain", "old")


def test_an_heir_counts_the_protected_clusters_that_it_has_yet_to_load():
    with LocalFleet("256MiB", threads=1) as local, local.connect() as fleet:
        with joined(local, "large"):
            base = fleet.create("minimal", clock="stepped", paused=True, host="large")
            for _ in range(2):
                base.fork(400, paused=True, hosts=["large"]).protect()  # 320 KiB each.

        def count_left() -> int:
            return sum(each.host == "large" for each in fleet.list())

        eventually(lambda: count_left() < 800, "some are adopted")
        seen = len(log_of(local, "h0"))
        eventually(
            lambda: count_left() == 0 or "room for only" in log_of(local, "h0")[seen:],
            "the heir has taken all, or has refused the rest",
        )
        assert count_left() > 0


def test_an_heir_adopts_only_what_its_memory_has_room_for():
    with LocalFleet("1GiB", threads=2) as local, local.connect() as fleet:
        with joined(local, "large"):
            base = fleet.create("minimal", clock="stepped", host="large")
            group = base.fork(32, paused=True, clock="live", hosts=["large"])  # 40 MiB each.
            group.resume()
            group.exec("head -c 16M /dev/zero | md5sum", "m0")  # So that a replay takes a moment.

        def adopted() -> list[str]:
            return [each.id for each in fleet.list() if each.host == "h0" and each in group]

        eventually(adopted, "some are adopted")
        first = adopted()
        fleet.group(map(fleet.get, first)).exec("true", "m0")
        eventually(
            lambda: len(adopted()) == len(group) or "room for only" in log_of(local, "h0"),
            "the heir has taken all, or has refused the rest",
        )
        [heir] = [each for each in fleet.hosts() if each.name == "h0"]
        assert len(adopted()) < len(group)
        assert heir.reserved_bytes <= 0.75 * heir.budget_bytes

        fleet.group(map(fleet.get, adopted())).prune()
        eventually(adopted, "the rest are adopted when there is room")


def test_an_heir_counts_the_stepped_clusters_that_it_has_yet_to_recover():
    """Each keeps 10 MiB at rest, and none is recovered here, so the engine knows of none."""
    stalls = {"COPPICE_PLANT": "replay.stall"}
    with LocalFleet("256MiB", threads=1, env=stalls) as local, local.connect() as fleet:
        with joined(local, "large"):
            base = fleet.create("minimal", clock="stepped", host="large")
            base.fork(40, hosts=["large"]).exec("true", "m0")

        def count_adopted() -> int:
            return sum(each.host == "h0" for each in fleet.list())

        eventually(count_adopted, "some are adopted")
        time.sleep(8)  # A reservation lapses after 5 s.
        assert count_adopted() * 10 <= 0.7 * 256


def test_check_asks_a_host_that_joins_while_it_waits_for_another():
    stalls = {"COPPICE_PLANT": "recovery.stalls"}
    with LocalFleet("1GiB", threads=1, env=stalls) as local, local.connect() as fleet:
        stalled = fleet.create("minimal", clock="stepped")
        os.kill(fleet.hosts()[0].engine_pid, signal.SIGKILL)
        eventually(lambda: "the engine stopped" in log_of(local, "h0"), "h0 has noticed")
        with ThreadPoolExecutor() as pool:
            check = pool.submit(fleet.check)
            time.sleep(1)
            with joined(local, "late"):
                fleet.create("minimal", clock="stepped", host="late")
                assert not check.done()
                stalled.prune()
                assert check.result().problems == []


def test_waiting_calls_leave_an_owner_that_is_cut_off_from_etcd():
    """Its clients still reach it, and its copies of the clusters run on."""
    wait = "touch /begun; until test -e /go; do sleep 0.1; done; echo done"
    with LocalFleet("2GiB", threads=2) as local, local.connect() as fleet:
        wire = Wire(etcd_addresses(local.dir)[0])
        with closing(wire), joined(local, "far", [wire.address]), local.connect() as waiter:
            base = fleet.create("minimal", clock="stepped", host="h0")
            group = base.fork(2, clock="live", hosts=["far"])
            first, second = (waiter.get(each.id)["m0"] for each in group)
            answers: list[str] = []
            for call in (
                lambda: answers.append(first.exec(wait).stdout),
                lambda: answers.append(second.start(wait).wait().stdout),
            ):
                Thread(target=call, daemon=True).start()
            group.exec("until test -e /begun; do sleep 0.1; done", "m0")

            wire.cut = {"requests", "replies"}
            eventually(lambda: all(each.host == "h0" for each in fleet.list()), "h0 has them")
            fleet.group(fleet.get(each.id) for each in group).exec("touch /go", "m0")
            eventually(lambda: len(answers) == 2, "both calls have ended")
            assert answers == ["done\n"] * 2
