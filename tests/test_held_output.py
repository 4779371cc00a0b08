"""Results are kept until their clients have them, within the budget, and survive a restart."""

import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

from host_meter import status_bytes
from outages import kill, log_of, pid_of
from test_result_recovery import damage
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

MIB = 1 << 20


def daemons_peak_bytes(local: LocalFleet, host: str) -> int:
    return status_bytes(pid_of(local, host), "VmHWM")


def test_a_reply_that_never_arrived_is_given_again_from_the_store():
    """The host has memory for 64 MiB of these. They outlast ten sweeps, and a collection."""
    script = "for i in $(seq 16); do hostname; cat /bin/bash; done | head -c 16000000; echo end >&2"

    def run() -> list[tuple[bytes, str]]:
        results = [each.check() for each in group.exec(script, request_id="sent-twice")]
        return [(hashlib.sha256(each.stdout_bytes).digest(), each.stderr) for each in results]

    with LocalFleet("1GiB", threads=2) as local, local.connect() as fleet:
        group = fleet.create("minimal", clock="stepped").fork(2)
        first = run()
        assert first[:5] == first[5:] and len(set(first)) == 5
        time.sleep(13)
        assert fleet.check().problems == []
        assert run() == first


def test_output_that_the_disk_has_damaged_is_recomputed():
    def run() -> list[bytes]:
        results = cluster.exec("head -c 16000000 /dev/urandom", request_id="sent-twice")
        return [each.check().stdout_bytes for each in results]

    env = {"COPPICE_REBALANCE": "off"}
    with LocalFleet("1GiB", hosts=2, threads=2, env=env) as local, local.connect() as fleet:
        cluster = fleet.create("minimal", clock="stepped", host="h0")
        first = run()
        local.down()  # So that no checkpoint is being written when the damage comes.
        local.up()
        digest = cluster.digest()
        samples = [output[at : at + 16] for output in first for at in (100_000, 200_000)]
        damage(local, samples)
        assert [again == output for again, output in zip(run(), first)] == [True] * 5
        assert cluster.digest() == digest


def test_commands_whose_output_would_fill_the_budget_together_end_and_are_replayed_within_it():
    script = "for i in $(seq 16); do head -c 1000000 /dev/zero; sleep 1; done"

    def run(cluster: coppice.Cluster) -> list[int]:
        results = cluster.exec(script, request_id=cluster.id, deadline=2 * PATIENCE_S)
        return [len(each.check().stdout_bytes) for each in results]

    with LocalFleet("1GiB", threads=3) as local, local.connect() as fleet:
        group = fleet.create("minimal", clock="stepped").fork(12)
        with ThreadPoolExecutor(len(group)) as threads:
            assert list(threads.map(run, group)) == [[16_000_000] * 5] * len(group)
        digests = group.digests()
        kill(local, "h0")
        local.up()
        assert group.digests(deadline=2 * PATIENCE_S) == digests
        assert run(group[0]) == [16_000_000] * 5


def test_far_forks_copy_none_of_their_parents_results():
    with LocalFleet("1GiB", hosts=2, threads=1) as local, local.connect() as fleet:
        parent = fleet.create("minimal", clock="stepped", host="h0")
        parent.exec("head -c 12000000 /dev/zero")
        before = {host: daemons_peak_bytes(local, host) for host in ("h0", "h1")}
        for count in 24, *[1] * 12:
            parent.advance(0.01)
            parent.fork(count, paused=True, hosts=["h1"])[-1].status()
        for host, peak_bytes in before.items():
            assert daemons_peak_bytes(local, host) < peak_bytes + 300 * MIB, host


def test_running_commands_with_over_a_gibibyte_of_output_survive_a_clean_restart():
    size = 185_000_000
    script = f"head -c {size} /dev/zero; until test -e /run/go; do sleep 1; done"

    def run(machine: str) -> int:
        result = cluster[machine].exec(script, max_output=size).check()
        return result.stdout_bytes.count(0)

    with (
        ThreadPoolExecutor(6) as threads,
        LocalFleet("4GiB", threads=3) as local,
        local.connect(patience=2 * PATIENCE_S) as fleet,
    ):
        cluster = fleet.create("minimal")
        calls = [threads.submit(run, f"m{i % 5}") for i in range(6)]
        eventually(
            lambda: cluster.status().activity.account.sent_bytes == 6 * size,
            "all the output has been written",
            3 * PATIENCE_S,
        )
        local.down()
        local.up()
        cluster.exec("touch /run/go")
        assert [call.result() for call in calls] == [size] * 6


def test_a_checkpoint_that_does_not_load_is_gone_round():
    env = {"COPPICE_PLANT": "checkpoint.unloadable"}
    with LocalFleet("2GiB", threads=2, env=env) as local, local.connect() as fleet:
        [cluster] = fleet.create("minimal", clock="stepped").fork(1, history=3600)
        cluster["m0"].write("/root/work", b"hours of work")
        digest = cluster.digest()
        local.down()
        local.up()
        assert cluster.digest() == digest
        assert "does not load" in log_of(local, "h0")
