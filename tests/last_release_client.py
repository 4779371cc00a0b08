"""last_release_client.py STEP: one step of a trainer's program, on the fleet in $COPPICE_DIR.

It prints what it was told, as JSON. The last release and this build each run it with their own
Python package.
"""

import json
import sys

from lock_task import LOCK, dial

import coppice
from coppice import rl

WORK = "head -c 2M /dev/urandom | gzip | sha256sum; date +%N; awk 'BEGIN {print exp(1) ^ 0.3}'"


def grow(fleet: coppice.Fleet) -> None:
    """Leaves a protected episode, and a protected fork of each architecture with work under way."""
    with rl.start(fleet, LOCK) as start:
        [episode] = start.fork(labels={"role": "episode"})
        episode.act("cd /etc; export DIGITS=12")
        episode.act(dial(3))
        episode.cluster.protect()
    for arch in "riscv64", "amd64":
        with fleet.create("minimal", "stepped", arch=arch) as root:
            root.delay("m1", "m2", seconds=0.05)
            root["m1"].start("ping -i 0.01 m2 > /root/pings")
            [winner] = root.fork(1, reseed=True, labels={"role": "winner"})
            winner.protect()
            winner.exec(f"({WORK}) > /root/own")


def future_of(cluster: coppice.Cluster) -> list[object]:
    with cluster.fork(1, labels={"role": "copy"}) as [copy]:
        seen: list[object] = [copy.machine_version, copy.digest()]
        seen += [result.stdout for result in copy.exec(f"cat /root/own; {WORK}")]
        copy["m2"].reboot()
        return [*seen, copy["m2"].exec("date; dmesg | sha256sum").stdout, copy.digest()]


def rest_of(episode: rl.Episode) -> dict[str, object]:
    [copy] = episode.fork(labels={"role": "copy"})
    with copy:
        return {
            "digest": copy.cluster.digest(),
            "actions": [step.action for step in copy.steps],
            "observation": copy.act(f"{dial('$DIGITS')}; pwd").observation.strip(),
            "rewards": [episode.score().reward, copy.score().reward],
        }


def use(fleet: coppice.Fleet) -> dict[str, object]:
    """It leaves the clusters as they were."""
    [episode] = fleet.list({"role": "episode"})
    winners = {each.arch: future_of(each) for each in fleet.list({"role": "winner"})}
    return {"episode": rest_of(rl.attach(fleet, episode.id, LOCK)), **winners}


if __name__ == "__main__":
    with coppice.connect() as fleet:
        print(json.dumps(globals()[sys.argv[1]](fleet)))
