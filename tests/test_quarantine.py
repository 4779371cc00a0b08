"""A guest that can crash the engine. A planted bug stands for whichever real one it might find."""

import json
import os
import re
import signal
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import pytest
from command import output
from outages import kill, log_of
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

POISON = "echo crash the engine > /dev/console; sleep 1; echo survived"
MENDED = {"COPPICE_PLANT": ""}


@contextmanager
def fragile(hosts: int = 1) -> Iterator[tuple[LocalFleet, coppice.Fleet]]:
    # On a busy machine, a host that is only slow must not be passed over by a drain.
    env = {"COPPICE_PLANT": "fragile-console,placement.lenient"}
    with LocalFleet("4GiB", hosts, threads=2, env=env) as local:
        with local.connect(patience=PATIENCE_S) as fleet:
            yield local, fleet


def crashes(local: LocalFleet) -> int:
    logs = local.dir.glob("logs/h*.log")
    return sum(len(re.findall("the engine stopped[ :]", log_of(local, log.stem))) for log in logs)


def quarantined(fleet: coppice.Fleet) -> set[str]:
    return {each.id for each in fleet.list() if each.quarantined}


def poison(cluster: coppice.Cluster) -> None:
    with pytest.raises(coppice.Quarantined, match=f"{cluster.id}.*SIGSEGV.*coppice release"):
        cluster["m2"].exec(POISON, request_id=f"poison {cluster.id}")


def test_only_the_culprit_is_quarantined_and_it_loses_nothing():
    with fragile() as (local, fleet):
        base = fleet.create("minimal", clock="stepped")
        culprit, twin = base.fork(2)
        [busy] = base.fork(1, clock="live")
        counting = busy["m0"].start("while :; do echo $((i += 1)) > /root/count; done")
        note = culprit["m0"].exec("cat /proc/sys/kernel/random/uuid | tee /root/note").stdout
        [child] = culprit.fork(1)

        poison(culprit)
        assert crashes(local) == 3
        assert quarantined(fleet) == {culprit.id}
        for refused in culprit.resume, lambda: culprit.digest(), lambda: culprit.fork(1):
            with pytest.raises(coppice.Quarantined):
                refused()
        assert child["m0"].read("/root/note").decode() == note
        assert twin["m0"].exec("hostname").stdout == "m0\n"
        assert busy["m0"].exec("hostname").stdout == "m0\n"
        counting.kill()

        assert "quarantined" in output(local, "list")
        assert "keeps crashing" in output(local, "status")
        assert 'coppice_clusters_troubled{trouble="quarantined"} 1' in output(local, "metrics")
        refusal = json.loads(local.run("exec", "--json", culprit.id, "m0", "true").stdout)
        assert refusal["error"]["reason"] == "QUARANTINED"
        assert [culprit.id in problem for problem in fleet.check().problems] == [True]

        local.json("down", "--force")
        local.up()
        with pytest.raises(coppice.Quarantined):
            culprit["m0"].exec("true")
        assert [culprit.id in problem for problem in fleet.check().problems] == [True]
        assert crashes(local) == 3

        # Even with the bug still there, it can be looked at, and forked from before the poison.
        output(local, "release", culprit.id)
        assert fleet.get(culprit.id).paused and quarantined(fleet) == set()
        fatal = [each for each in culprit.history() if "crash the engine" in each.detail][0]
        [rescued] = culprit.fork(1, at=fatal.moment, paused=False)
        assert rescued["m0"].read("/root/note").decode() == note
        assert crashes(local) == 3

        local.json("down", "--force")
        local.up(env=MENDED)
        culprit.resume()
        assert culprit["m2"].exec(POISON, request_id=f"poison {culprit.id}").stdout == "survived\n"
        assert culprit["m0"].read("/root/note").decode() == note
        assert fleet.check().problems == []


def test_siblings_with_one_poison_cost_one_crash_each_and_can_be_pruned():
    with fragile() as (local, fleet):
        base = fleet.create("minimal", clock="stepped")
        [bystander] = base.fork(1, clock="live")
        # It goes off in the copies, with no client there. The parent's clock stops short of that.
        base["m0"].exec(f"(sleep 0.5; {POISON}) > /dev/null 2>&1 &").check()
        group = base.fork(3, clock="live")
        guilty = {each.id for each in group}
        eventually(lambda: quarantined(fleet) == guilty, "all three are quarantined")
        assert bystander["m0"].exec("hostname").stdout == "m0\n"
        assert crashes(local) == 2 + len(guilty)

        group[0].release()
        assert group[0].paused and not group[0].quarantined
        group.prune()
        assert fleet.check().problems == []


def test_a_checkpoint_that_crashes_its_loader_is_blamed(tmp_path):
    with fragile() as (local, fleet):
        [culprit] = fleet.create("minimal", clock="stepped").fork(1)
        bystander = fleet.create("minimal", clock="stepped")
        culprit["m0"].exec("echo crash the loader > /dev/console; sleep 1").check()
        culprit.export(tmp_path / "export")
        local.json("down")
        local.up()
        eventually(lambda: quarantined(fleet) == {culprit.id}, "it is quarantined")
        assert bystander["m0"].exec("hostname").stdout == "m0\n"
        assert crashes(local) == 3

        # Any sooner, the culprit's recovery from this crash might cause more.
        with pytest.raises(coppice.InvalidRequest, match="crashed the host's engine"):
            fleet.import_(tmp_path / "export")
        assert bystander["m0"].exec("hostname").stdout == "m0\n"
        assert crashes(local) == 3 + 1


def test_crashes_still_count_after_a_restart():
    with fragile() as (local, fleet):
        culprit = fleet.create("minimal", clock="stepped")
        culprit["m0"].exec(f"(sleep 0.5; {POISON}) > /dev/null 2>&1 &").check()
        saved = local.dir / "hosts/h0/crashes"
        for count in 1, 2, 3:
            culprit.digest()  # It has been recovered.
            with local.connect(patience=0) as once, pytest.raises(coppice.Error):
                once.get(culprit.id).advance(2)
            eventually(lambda: crashes(local) == count, "the engine has stopped")
            if count < 3:
                eventually(
                    lambda: saved.exists() and saved.read_text().count("\n") == count, "saved"
                )
                kill(local, "h0")
                local.up()
        eventually(lambda: quarantined(fleet) == {culprit.id}, "it is quarantined")


def signal_a_running_guest(engine: int, number: int) -> bool:
    """Given a thread's id, the kernel prefers that thread for the signal."""
    for thread in Path(f"/proc/{engine}/task").iterdir():
        with suppress(OSError):  # It has just ended.
            if "(guests) R" in (thread / "stat").read_text():
                os.kill(int(thread.name), number)
                return True
    return False


def test_signals_from_outside_quarantine_nobody():
    with fragile() as (local, fleet):
        busy = fleet.create("minimal")
        busy["m1"].exec("yes > /dev/null 2>&1 &").check()
        for count, number in enumerate(3 * [signal.SIGKILL, signal.SIGSEGV, signal.SIGABRT]):
            busy["m0"].exec("true").check()
            engine = fleet.hosts()[0].engine_pid
            eventually(partial(signal_a_running_guest, engine, number), "a guest is running")
            eventually(lambda: crashes(local) > count, "the engine has stopped")
        busy["m0"].exec("true").check()
        assert "while running" not in log_of(local, "h0")


def test_a_set_up_that_crashes_the_engine_is_not_tried_again(tmp_path):
    (tmp_path / "environment.toml").write_text(
        f'machines = 1\nmemory = "256MiB"\n[[setup]]\nrun = "{POISON}"\n'
    )
    with fragile() as (local, fleet):
        with pytest.raises(coppice.BadEnvironment, match="crashed the host's engine"):
            fleet.create(tmp_path)
        assert crashes(local) == 1


def test_it_crashes_no_other_host_after_a_drain_or_a_failover():
    with fragile(hosts=3) as (local, fleet):
        base = fleet.create("minimal", clock="stepped", host="h0")
        [culprit] = base.fork(1, hosts=["h0"])
        culprit["m0"].exec("echo kept > /root/note").check()
        poison(culprit)
        before = crashes(local)

        def owner() -> str:
            return fleet.get(culprit.id).host

        output(local, "drain", "--patience=10m", "h0")
        output(local, "drain", "--patience=10m", "--undo", "h0")
        second = owner()
        assert second != "h0"
        kill(local, second)
        eventually(lambda: owner() != second, "it has been adopted")
        with pytest.raises(coppice.Quarantined):
            culprit["m0"].exec("true")
        assert crashes(local) == before

        local.json("down", "--force")
        local.up(env=MENDED)
        culprit.release()
        culprit.resume()
        assert culprit["m0"].read("/root/note") == b"kept\n"
