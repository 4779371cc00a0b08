"""What many kept clusters cost the forks beside them, a daemon's memory, and its restart.

It keeps paused, protected forks of one base, which is how a trainer keeps its winners. Then it
forks, runs a command and prunes for a while, and reports the milliseconds that each took. Last it
kills a host, and times it until the fleet is up and has made a fork there.

With --objects it waits until they are cold before it measures, and also times the first command in
some of them, a list of all and a check. It makes no more while MOST_WARM have yet to go cold, so
their number is not limited by the hosts' memory. They go cold after 15 minutes, or in the testing
build after the seconds that COPPICE_TIMINGS=unload_after=N gives.
"""

import os
import signal
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from figures import command_line, local_fleet, milliseconds, note, report

import coppice

KEPT_AT_ONCE = 500
MOST_WARM = 20_000


def resident_mib(pid: int, field: str = "VmRSS:") -> int:
    return int(Path(f"/proc/{pid}/status").read_text().split(field)[1].split()[0]) >> 10


def loop_seconds(pid: int) -> float:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        if (thread / "comm").exists() and (thread / "comm").read_text() == "loop\n":
            return int((thread / "schedstat").read_text().split()[0]) / 1e9
    raise LookupError("the host has no loop")


def measure(fleet: coppice.Fleet, base: coppice.Cluster, group: int, seconds: float) -> dict:
    times: dict[str, list[float]] = {"ready": [], "command": [], "prune": [], "list_by_label": []}
    daemons = [host.pid for host in fleet.hosts()]
    loops = [loop_seconds(pid) for pid in daemons]
    began = time.perf_counter()
    while (last := time.perf_counter()) < began + seconds:
        ends = []
        forks = base.fork(group, labels={"kind": "rollout"})
        ends.append(time.perf_counter())
        forks[0]["m0"].exec(["/bin/true"]).check()
        ends.append(time.perf_counter())
        forks.prune()
        ends.append(time.perf_counter())
        assert [each.id for each in fleet.list(labels={"kind": "base"})] == [base.id]
        ends.append(time.perf_counter())
        for samples, start, end in zip(times.values(), [last, *ends], ends):
            samples.append(end - start)
        time.sleep(0.02)
    busiest = max(loop_seconds(pid) - before for pid, before in zip(daemons, loops))
    return {name: milliseconds(samples) for name, samples in times.items()} | {
        "daemon": {
            "largest_mib": max(map(resident_mib, daemons)),
            "busiest_loop": round(busiest / (time.perf_counter() - began), 3),
        }
    }


def await_cold(fleet: coppice.Fleet, count: int) -> None:
    while (cold := fleet.hosts()[0].counters["cold_clusters"]) < count:
        note(f"{cold} are cold")
        time.sleep(1)


def cost_of(fleet: coppice.Fleet, call: Callable[[], object]) -> dict[str, float]:
    daemons = [host.pid for host in fleet.hosts()]
    for pid in daemons:
        Path(f"/proc/{pid}/clear_refs").write_text("5")  # Its peak begins again.
    loops = [loop_seconds(pid) for pid in daemons]
    began = time.perf_counter()
    call()
    return {
        "seconds": round(time.perf_counter() - began, 1),
        "loop_seconds": round(max(loop_seconds(pid) - at for pid, at in zip(daemons, loops)), 2),
        "peak_daemon_mib": max(resident_mib(pid, "VmHWM:") for pid in daemons),
    }


def time_thaws(fleet: coppice.Fleet) -> dict[str, float]:
    times = []
    for cluster in fleet.list(labels={"kind": "winner", "step": "0"})[:10]:
        began = time.perf_counter()
        cluster.resume()
        cluster["m0"].exec(["/bin/true"]).check()
        times.append(time.perf_counter() - began)
    return milliseconds(times)


def main() -> None:
    parser = command_line(__doc__)
    parser.add_argument("--kept", type=int, default=100_000)
    parser.add_argument("--rest", type=float, default=5, help="seconds before it measures")
    parser.add_argument("--seconds", type=float, default=20)
    parser.add_argument("--objects", metavar="PLACE", help="as for `coppice up`")
    parser.set_defaults(environment="minimal", group=8, hosts=3)
    options = parser.parse_args()
    figures: dict[str, Any] = {}
    extra = {"objects": options.objects} if options.objects else {}
    with local_fleet(options, options.hosts, **extra) as local, local.connect() as fleet:
        base = fleet.create(options.environment, clock="stepped", labels={"kind": "base"})
        base.protect()
        for name, figure in measure(fleet, base, options.group, options.seconds / 4).items():
            figures[f"empty_{name}"] = figure

        began = time.perf_counter()
        for kept in range(0, options.kept, KEPT_AT_ONCE):
            labels = {"kind": "winner", "step": str(kept)}
            base.fork(min(KEPT_AT_ONCE, options.kept - kept), paused=True, labels=labels).protect()
            if options.objects:
                await_cold(fleet, kept - MOST_WARM)
        figures["keeping_s"] = round(time.perf_counter() - began, 1)
        note(f"{options.kept} clusters are kept in {local.dir}")
        if options.objects:
            await_cold(fleet, options.kept)
            figures["cold_s"] = round(time.perf_counter() - began, 1)
        time.sleep(options.rest)
        figures |= measure(fleet, base, options.group, options.seconds)

        victim = fleet.hosts()[-1]
        os.kill(victim.pid, signal.SIGKILL)
        began = time.perf_counter()
        local.up()
        base.fork(1, hosts=[victim.name])[0]["m0"].exec(["/bin/true"]).check()
        figures["restart_s"] = round(time.perf_counter() - began, 1)
        for name, figure in measure(fleet, base, options.group, options.seconds / 2).items():
            figures[f"restarted_{name}"] = figure
        if options.objects:
            figures["thaw"] = time_thaws(fleet)
            figures["check"] = cost_of(fleet, fleet.check)
            figures["list_of_all"] = cost_of(fleet, fleet.list)
    report(options, figures)


if __name__ == "__main__":
    main()
