"""Hosts that may vanish run clusters, and no copy on them counts."""

import shutil
import subprocess
from collections.abc import Callable
from contextlib import ExitStack

import pytest
from command import output
from outages import joined, log_of
from test_copies import MIB, checkpoint, holders
from test_failover import note, notes, root_on
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

EPHEMERAL = ["--ephemeral"]
SOON_FORGOTTEN = {"COPPICE_TIMINGS": "forget_ephemeral=1"}


def test_they_all_vanish_at_once_and_nothing_is_lost(rng):
    names = ["e0", "e1", "e2"]  # By name, each one's copies would go to the other two.
    with (
        LocalFleet("2GiB", 2, 2, SOON_FORGOTTEN) as local,
        local.connect() as fleet,
        ExitStack() as stack,
    ):
        hosts = [
            stack.enter_context(joined(local, name, env=SOON_FORGOTTEN, options=EPHEMERAL))
            for name in names
        ]
        assert [each.name for each in fleet.hosts() if each.ephemeral] == names
        root = root_on(fleet, "e0")
        root["m0"].write("/run/large", data := rng.randbytes(MIB))
        checkpoint(fleet, root)
        group = root.fork(3, hosts=names)
        root.prune(force=True)
        for cluster in group:
            cluster["m0"].write("/run/own", rng.randbytes(MIB))
            note(cluster, cluster.id)
        assert {"h0", "h1"} <= {*holders(local, data[1000:1032])}
        digests = group.digests()
        for host in hosts:
            host.kill()
        for name, host in zip(names, hosts):
            host.wait()
            shutil.rmtree(local.dir / "hosts" / name)

        assert group.digests() == digests
        assert [notes(each) for each in group] == [["root", each.id] for each in group]
        assert group[0]["m0"].read("/run/large") == data
        eventually(lambda: len(fleet.hosts()) == 2, "they are forgotten")
        assert fleet.check().problems == []
        with joined(local, "e0", options=EPHEMERAL):
            assert notes(group[1].fork(1, hosts=["e0"])[0]) == ["root", group[1].id]


def test_one_that_gets_notice_hands_its_clusters_over():
    with LocalFleet("1GiB", 1, 2) as local, local.connect() as fleet:
        with joined(local, "e0", options=EPHEMERAL) as host:
            root = root_on(fleet, "e0")
            assert "ephemeral" in output(local, "hosts")
            host.terminate()
            assert host.wait(PATIENCE_S) == 0
        assert "handed over 1 clusters" in log_of(local, "e0")
        assert notes(root) == ["root"]
        eventually(lambda: not fleet.hosts()[0].serving, "its lease has ended")
        assert "e0 is down" not in local.run("doctor").stdout


def test_nothing_is_confirmed_while_only_ephemeral_disks_could_have_it(rng):
    with LocalFleet("1GiB", 1, 2) as local, local.connect() as fleet:
        with joined(local, "e0", options=EPHEMERAL), local.connect(patience=2) as hasty:
            root = root_on(fleet, "e0")

            def await_refusal(call: Callable[[], object], reason: str) -> None:
                """Every attempt must fail, though one that meets a stall gives another reason."""

                def refusal() -> str:
                    with pytest.raises(coppice.Unavailable) as refused:
                        call()
                    return str(refused.value)

                eventually(lambda: reason in refusal(), f"it is refused with '{reason}'")

            await_refusal(lambda: hasty.drain("h0"), "is still needed")
            data = rng.randbytes(MIB)
            await_refusal(lambda: hasty.get(root.id)["m0"].write("/run/f", data), "not ephemeral")


def test_a_host_that_has_counted_cannot_become_ephemeral():
    with LocalFleet("1GiB", 1, 1) as local:
        with joined(local, "x0") as host:
            assert isinstance(host.args, list)
            command = [*host.args, *EPHEMERAL]
        refused = subprocess.run(
            command, env={"COPPICE_DIR": str(local.dir)}, capture_output=True, timeout=PATIENCE_S
        )
        assert refused.returncode == 1 and b"joined without --ephemeral" in refused.stderr
        with joined(local, "x0"):
            pass
