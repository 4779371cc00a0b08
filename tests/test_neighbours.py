"""Whatever a guest does, its neighbours get on, and get the answers that they would have anyway.

Nothing here says how fast: bench/neighbours.py measures that.
"""

import re
from collections.abc import Iterator

import attacks
import pytest
from host_meter import MIB, HostMeter
from waiting import PATIENCE_S, eventually

import coppice
from coppice.local import LocalFleet

# More machines than the host has threads, and more memory and disk than it has budget.
HOSTILE = 'machines = 3\nmemory = "256MiB"\ndisk = "1GiB"\n'
JOB = "for i in $(seq 20); do cat /proc/sys/kernel/random/uuid /proc/uptime; done | tee /root/job"


@pytest.fixture(scope="module")
def local() -> Iterator[LocalFleet]:
    # With a second thread, neighbours would get on even if the attacker never gave way.
    with LocalFleet(memory="1GiB", threads=1) as local:
        yield local


def armed(fleet: coppice.Fleet, folder) -> coppice.Cluster:
    (folder / "environment.toml").write_text(HOSTILE)
    cluster = fleet.create(folder, clock="stepped")
    attacks.arm(cluster)
    return cluster


def flushes(fleet: coppice.Fleet) -> int:
    return fleet.hosts()[0].counters["code_cache_flushes"]


def has_bitten(name: str, fleet: coppice.Fleet, attacker: coppice.Cluster, flushed: int) -> bool:
    if name == "packet-flood":
        return sum(link.sent for link in attacker.links()) > 50_000
    if name == "new-code":
        return flushes(fleet) > flushed
    sign = {
        "fork-bomb": "fork: retry|Out of memory",
        "console-flood": r"(y\s+){10000}",
        "full-memory": "Out of memory",
        "full-disk": "No space left",
    }[name]
    return all(re.search(sign, machine.console()) for machine in attacker.machines)


def outcome(base: coppice.Cluster) -> tuple[list[str], str]:
    with base.fork(1) as [copy]:
        return [result.check().stdout for result in copy.exec(JOB)], copy.digest()


@pytest.mark.parametrize("name", attacks.ATTACKS)
def test_neighbours_get_on_and_stay_exact(local, fleet, tmp_path, name):
    base = fleet.create("minimal", clock="stepped")
    in_peace = outcome(base)
    flushed = flushes(fleet)
    log_bytes = (local.dir / "logs/h0.log").stat().st_size

    with HostMeter(fleet) as meter:
        [attacker] = attacks.launch(name, armed(fleet, tmp_path))
        [live] = base.fork(1, clock="live")
        eventually(lambda: has_bitten(name, fleet, attacker, flushed), "it bites", 4 * PATIENCE_S)

        assert outcome(base) == in_peace
        since_ns = live.clock_ns()["m0"]
        eventually(lambda: live.clock_ns()["m0"] > since_ns + 10**9, "an idle neighbour has run")
        assert live["m4"].exec("hostname").stdout == "m4\n"

        # The attacker itself can still be looked at, copied and stopped.
        assert len(attacker["m0"].console()) <= MIB
        assert sum(link.in_flight for link in attacker.links()) <= 3 * 2048
        attacker.fork(1, paused=True).prune()
        attacker.pause()
    meter.assert_within_budget()
    meter.assert_engine_survives()
    assert (local.dir / "logs/h0.log").stat().st_size < log_bytes + MIB


@pytest.mark.parametrize("bug", ["", "translator.no_ration"])
def test_new_code_cannot_keep_emptying_the_cache_of_translations(tmp_path, bug):
    with LocalFleet("1GiB", threads=2, env={"COPPICE_PLANT": bug}) as local:
        with local.connect() as fleet:
            attacker = armed(fleet, tmp_path)
            before = flushes(fleet)
            running = attacker["m0"].exec("probe code; sleep 0.1; grep -sx probe /proc/*/comm")
            assert running.stdout, "it was made to run code that was out of date"
            # The cache holds 128 MiB here, and so does one machine's ration.
            emptied = flushes(fleet) - before
            print(f"the cache was emptied {emptied} times")
            assert (emptied <= 2) == (not bug)
