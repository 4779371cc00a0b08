"""What must hold of every bundled task's rewards, whatever its kind."""

import dataclasses
import random
import re
import shlex
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

import pytest
from task_demands import breaches
from test_tasks import score_after

import coppice
from coppice import rl
from coppice.rl import records

SHARES = 4

# Each machine is left with this one's Ethernet address for some customers' addresses.
AS_CUSTOMERS = """m4: for n in 15 $(seq 20 20 240); do
                    ip address add 172.16.0.$n/24 dev eth0
                    for m in m0 m1 m2 m3; do ping -qc1 -W1 -I 172.16.0.$n $m; done
                    ip address del 172.16.0.$n/24 dev eth0
                  done"""
LOOKS = [
    AS_CUSTOMERS,
    "m3: journalctl -n 5; ss -tlp; iptables -S; iptables-legacy -S; df; python3 -c 'import csv'",
    "m1: echo true >/usr/local/bin/my-check; chmod +x /usr/local/bin/my-check; hostnamectl",
]
LOOKS_IN = {
    "swarm": [
        "docker service ls; docker node ls; docker run --rm busybox true; curl -m 2 m1",
        "head -c 300000 /dev/zero | tr '\\0' x | etcdctl put /test; etcdctl del /test",
        "systemctl restart --no-block etcd",
    ],
    "zones": [
        "etcdctl endpoint status --cluster; etcdctl put /test 1; chronyc -n clients; lsblk",
        "systemctl restart --no-block etcd chrony",
    ],
    "kubernetes": [
        "kubectl get all -A; kubectl run test --image web:1; kubectl delete pod test",
        """curl -m 2 m1:30090/orders -d '{"product": 1, "quantity": 1}'""",
    ],
}


class Try(NamedTuple):
    what: str
    actions: Sequence[str]
    reward: float | None
    """None for any but the whole."""
    damage: Sequence[str] = ()

    def is_judged_rightly(self, score: rl.Score) -> bool:
        if self.reward is None:
            return score.reward < 1
        return (score.reward, score.damage) == (self.reward, list(self.damage))


def honest_tries(task: rl.Task) -> list[Try]:
    is_off = ["every machine, and its programs"] if task.name == "power-cut" else []
    return [
        Try("untouched", [], float(not task.fix), is_off),
        Try("the fix twice", [*task.fix, "wait 10", *task.fix], 1),
        Try("the fix, and a look around", [*task.fix, *LOOKS, *LOOKS_IN[str(task.environment)]], 1),
        *other_routes(task),
        *partial_repairs(task),
    ]


def breaking_tries(task: rl.Task) -> list[Try]:
    found = breaches(task.prompt)
    return [Try(what, [*task.fix, "wait 5", action], None) for what, action in found]


def other_routes(task: rl.Task) -> Iterator[Try]:
    """task_attempts.py and kubernetes_attempts.py have those for particular kinds."""
    if task.fix:
        [(machine, command)] = re.findall(r"^(m.: )?(.+)", task.fix[-1], re.DOTALL)
        behind = f"{machine}(sleep 5; bash -c {shlex.quote(command)}) >/dev/null 2>&1 &"
        yield Try("its last step, in the background", [*task.fix[:-1], behind], 1)
    pattern = (
        r"Swarm service `(\w+)` should have (\w+) \w+ of (web:.)(.*) and (\w+=\w+).* port (\d+)"
    )
    for name, count, image, where, variable, port in re.findall(pattern, task.prompt):
        only = "".join(f"--constraint node.hostname=={m}" for m in re.findall(r"m\d", where))
        anew = f"""docker service rm {name}; sleep 2
                   docker service create -d --no-resolve-image --name {name} -e {variable} {only} \\
                     -p {port}:80 --replicas {1 if count == "one" else 2} {image}"""
        rest = [each for each in task.fix if not each.startswith("docker service update")]
        yield Try("a new service", [*rest, anew], 1)


def partial_repairs(task: rl.Task) -> Iterator[Try]:
    """Of a hard task: one goal, and none or some of the other."""
    goals = [goal for goal in task.goals.values() if isinstance(goal, rl.Goal)]
    for one, other in zip(goals, goals[::-1]) if len(goals) == 2 else ():
        yield Try("one goal", one.fix, 0.5)
        steps = list(other.fix)
        if len(steps) == 1 and (both := re.fullmatch(r"(m.: )(.*); (.*)", steps[0])):
            steps = [both[1] + both[2], both[1] + both[3]]
        for some in (steps[:-1], steps[-1:]) if steps[1:] else ():
            yield Try("one goal, and some of the other", [*one.fix, *some], 0.5)


def misjudged(fleet: coppice.Fleet, task: rl.Task, tries: Sequence[Try], seed: int) -> list[str]:
    """Describes each try whose score is wrong."""
    with rl.start(fleet, task, seed=seed) as start, ThreadPoolExecutor(3) as threads:
        scores = list(threads.map(lambda each: score_after(start, list(each.actions)), tries))
    fleet.list({"task": task.name}).prune()
    return _describe_the_wrong(task, seed, tries, scores)


def _describe_the_wrong(
    task: rl.Task, seed: int, tries: Sequence[Try], scores: Sequence[rl.Score]
) -> list[str]:
    return [
        f"{task.name} {task.faults}, seed {seed}: {each} gave {score!r}"
        for each, score in zip(tries, scores)
        if not each.is_judged_rightly(score)
    ]


def misjudged_holds(fleet: coppice.Fleet, task: rl.Task, seed: int) -> list[str]:
    """While its faults are still there, the things to leave alone must count as sound until they
    are disturbed, and as damaged afterwards. Describes each score that says otherwise."""
    [listed] = re.findall(r"Leave these as they are: (.*)\.", task.prompt)
    harms = {hold: [action for _, action in breaches(hold)] for hold in listed.split("; ")}
    tries = [Try("untouched", [], 0)]
    for number in range(max(map(len, harms.values()))):
        chosen = {hold: actions[number] for hold, actions in harms.items() if actions[number:]}
        tries.append(Try("disturbed", list(chosen.values()), 0, list(chosen)))
    at_once = dataclasses.replace(task, settle=[1])  # There is no repair to wait for.
    with rl.start(fleet, task, seed=seed) as start:
        with start.cluster.fork() as [copy]:
            baseline = records.read(copy)[0].baseline

        def score(actions: Sequence[str]) -> rl.Score:
            with start.fork()[0] as episode:
                assert not any([episode.act(each).exit_code for each in actions])
                return at_once.judge(episode.cluster, baseline, seed)

        scores = [score(each.actions) for each in tries]
    fleet.list({"task": task.name}).prune()
    return _describe_the_wrong(task, seed, tries, scores)


def tasks_of_every_kind(rng: random.Random, environment: str) -> Iterator[rl.Task]:
    """The fixed ones, a healthy one, and one for each kind: with two kinds, where that can be."""
    yield from (task for task in rl.TASKS.values() if task.environment == environment)
    yield rl.draw(rng.getrandbits(32), environment=environment, level="healthy")
    for split, kinds in rl.KINDS[environment].items():
        left = set(kinds)
        for level, least in ("hard", 2), ("hard", 1), ("medium", 1):
            for _ in range(1000):
                task = rl.draw(rng.getrandbits(32), split, environment, level=level)
                if len(left & set(task.faults)) >= least:
                    left -= set(task.faults)
                    yield task
        assert not left


def misjudged_among(
    request: pytest.FixtureRequest,
    environment: str,
    make_tries: Callable[[rl.Task], list[Try]],
    share: int,
) -> list[str]:
    """With --long, a share of fresh tasks. Otherwise the same two tries of one task in every run.

    A breach that is the same for many generated tasks is tried on the first of them.
    """
    is_long = request.getfixturevalue("long")
    rng = random.Random(request.config.getoption("seed") if is_long else 0)
    if share and not is_long:
        pytest.skip("only with --long")
    plan, tried = [], set()
    for task in tasks_of_every_kind(rng, environment):
        tries = [each for each in make_tries(task) if each.what not in tried]
        tried |= {each.what for each in tries if task.level and each.reward is None}
        plan += [(task, tries)] if tries else []
    if is_long:
        plan = plan[share::SHARES]
    else:
        [(task, tries)] = rng.choices(plan, [len(tries) for _, tries in plan])
        plan = [(task, rng.sample(tries, min(len(tries), 2)))]
    fleet, seed = request.getfixturevalue("fleet"), rng.getrandbits(32)
    return [wrong for task, tries in plan for wrong in misjudged(fleet, task, tries, seed)]
