"""Scored episodes for each core-hour: groups on generated tasks, with 25 turns an episode.

Each sibling looks around with its own random commands, and waits 10 s three times. Half of each
group then make the repair. Starts are included, and so is the CPU of the client, host and engine.
The fleet must have one host, on this machine, and no other work.
"""

import random
import time
from pathlib import Path
from typing import NamedTuple

import figures
from scoring import cpu_s

import coppice
from coppice import rl

TURNS, WAITS = 25, 3


class Looks(NamedTuple):
    """The commands with which an operator looks around one environment."""

    managers: int
    on_a_manager: list[str]
    anywhere: list[str]


LOOKS = {
    "swarm": Looks(
        3,
        ["docker service ls", "docker service ps web", "docker node ls", "etcdctl endpoint health"],
        [
            *("df -h /", "docker ps", "ip route", "iptables -S", "journalctl -n 20"),
            *("ls /srv /etc/default", "ss -ltn", "systemctl --failed", "wg show"),
            "curl -sm 1 localhost",
        ],
    ),
    "kubernetes": Looks(
        1,
        [
            *("kubectl get pods -A", "kubectl get nodes", "kubectl get services -A"),
            *("kubectl get events -A", "kubectl describe deployment web"),
            "kubectl -n shop logs deployment/frontend",
        ],
        [
            *("df -h /", "crictl ps", "ip route", "iptables -S", "journalctl -n 20"),
            *("ss -ltn", "systemctl --failed", "curl -sm 1 m1:30080"),
        ],
    ),
}


def script(draws: random.Random, environment: str, fix: list[str]) -> list[str]:
    managers, on_a_manager, anywhere = LOOKS[environment]
    looks = [
        f"m{draws.randrange(managers if command in on_a_manager else 5)}: {command}"
        for command in draws.choices(on_a_manager + anywhere, k=TURNS - WAITS - len(fix) - 1)
    ]
    looks += ["wait 10"] * WAITS
    draws.shuffle(looks)
    at = draws.randrange(len(looks) // 2, len(looks) + 1)
    return [*looks[:at], *fix, *looks[at:], rl.DONE]


def play_group(fleet: coppice.Fleet, task: rl.Task, size: int, draws: random.Random) -> None:
    scripts = [
        script(draws, task.environment, list(task.fix) if index % 2 else [])
        for index in range(size)
    ]
    expected = [float(index % 2 or not task.faults) for index in range(size)]
    chosen: dict[rl.Episode, int] = {}
    numbers = iter(range(size))

    def policy(episode: rl.Episode) -> str:
        if not episode.steps:
            chosen[episode] = next(numbers)
        return scripts[chosen[episode]][len(episode.steps)]

    with rl.start(fleet, task, cache=False) as start:
        group = rl.rollout(start, policy, size, TURNS, max_failures=0)
        if group.rewards != [expected[chosen[episode]] for episode in group]:
            raise SystemExit(f"{task.name} gave wrong rewards: {group.scores}")


def main() -> None:
    parser = figures.command_line(__doc__)
    parser.set_defaults(group=8)
    parser.add_argument("-n", type=int, default=10, help="how many groups")
    options = parser.parse_args()
    draws = random.Random(options.seed)
    with figures.fleet_folder(options) as folder, coppice.connect(folder) as fleet:
        fleet.create(options.environment).prune()
        [host] = fleet.hosts()
        daemon = int(
            Path(f"/proc/{host.engine_pid}/stat").read_text().rpartition(")")[2].split()[1]
        )

        def spent_s() -> float:
            return cpu_s(host.engine_pid) + cpu_s(daemon) + time.process_time()

        before = spent_s()
        for index in range(options.n):
            task = rl.draw(options.seed + index, environment=options.environment)
            play_group(fleet, task, options.group, draws)
        each_s = (spent_s() - before) / (options.n * options.group)
    figures.report(options, {"cpu_s_an_episode": each_s, "episodes_a_core_hour": 3600 / each_s})


if __name__ == "__main__":
    main()
