"""Generated tasks, on fresh seeds. bench/generated_tasks.py sweeps hundreds."""

import dataclasses
import hashlib
import itertools
import json
import re
import subprocess
import sys
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest
from generated_tasks import INFORMED, SCRIPTS, actions_of
from lock_task import LOCK
from test_tasks import score_after

import coppice
from coppice import rl
from coppice.rl import start_keys
from coppice.rl.catalog import find_task
from coppice.rl.generated import diagnosis, kubernetes, swarm
from coppice.rl.generated.parts import Draws

ALL_KINDS = [kind for kinds in rl.KINDS["swarm"].values() for kind in kinds]
DRAWN_SINCE_THEIR_RELEASE = {"swarm": "00354f2c551d3baf", "kubernetes": "cd881d03608e19be"}


def find(rng, level: str, *kinds: str, environment: str = "swarm", having: str = "") -> rl.Task:
    """A fresh task that has these kinds of fault, and this text in its prompt."""
    split = "test" if kinds and kinds[0] in rl.KINDS[environment]["test"] else "train"
    seeds = itertools.count(rng.getrandbits(32))
    tasks = (rl.draw(seed, split, environment, level=level) for seed in seeds)
    return next(task for task in tasks if set(kinds) <= set(task.faults) and having in task.prompt)


@pytest.mark.parametrize("environment", rl.KINDS)
def test_draws_vary_and_the_splits_share_no_kind(rng, environment):
    first = rng.getrandbits(32)
    both = [kind for kinds in rl.KINDS[environment].values() for kind in kinds]
    assert len(set(both)) == len(both) >= (20 if environment in ("swarm", "kubernetes") else 6)
    for other in rl.KINDS.values():
        assert not set(other["train"]) & set(rl.KINDS[environment]["test"])
    for split, kinds in rl.KINDS[environment].items():
        tasks = [rl.draw(first + index, split, environment) for index in range(2000)]
        assert {kind for task in tasks for kind in task.faults} == set(kinds)
        counts = {task.level: len(task.faults) for task in tasks}
        assert counts == {"healthy": 0, "easy": 1, "medium": 1, "hard": 2}
        assert all(len(task.goals) == max(len(task.faults), 1) for task in tasks)
        fixes = Counter(tuple(task.fix) for task in tasks[:200])
        assert len(fixes) >= 100
        assert Counter(tuple(task.fix) for task in tasks).most_common(1)[0][1] < 0.1 * len(tasks)


@pytest.mark.parametrize("environment", rl.KINDS)
def test_a_draw_is_the_same_in_every_process(environment):
    script = f"""import json; from coppice import rl
tasks = [rl.draw(seed, environment={environment!r}) for seed in range(300)]
print(json.dumps([(t.name, t.prompt, t.fix) for t in tasks]))"""
    other = json.loads(subprocess.check_output([sys.executable, "-B", "-c", script]))
    tasks = [find_task(f"{environment}-train-{seed}") for seed in range(300)]
    assert other == [[t.name, t.prompt, t.fix] for t in tasks]


@pytest.mark.parametrize("environment", DRAWN_SINCE_THEIR_RELEASE)
def test_a_name_gives_the_task_that_it_always_gave(environment):
    """Trajectories and benchmarks name tasks. Put a new kind in a new family."""
    tasks = [rl.draw(n, split, environment) for split in ("train", "test") for n in range(300)]
    described = json.dumps([(task.prompt, task.faults) for task in tasks]).encode()
    assert hashlib.sha256(described).hexdigest()[:16] == DRAWN_SINCE_THEIR_RELEASE[environment]


@pytest.mark.parametrize(
    "arguments, message",
    [
        ((1, "dev"), "only train, test"),
        ((1, "train", "minimal"), "only swarm, kubernetes"),
        ((-1,), "whole number"),
        (("7",), "whole number"),
    ],
)
def test_a_bad_draw_is_explained(arguments, message):
    with pytest.raises(coppice.InvalidRequest, match=message):
        rl.draw(*arguments)


@pytest.mark.parametrize("share", range(4))
def test_a_start_earns_nothing_and_its_fix_everything(fleet, rng, long, share):
    """Each run tries a few kinds, and --long all."""
    kinds = ALL_KINDS[share::4]
    for kind in kinds if long else rng.sample(kinds, 1):
        task = find(rng, rng.choice(["easy", "medium"]), kind)
        with rl.start(fleet, task, cache=False) as start:
            print(task.name, task.faults)
            assert start.score() == rl.Score(dict.fromkeys(task.goals, False), [])
            assert score_after(start, list(task.fix)).reward == 1


@pytest.mark.parametrize("environment", rl.KINDS)
def test_the_prompt_of_a_diagnosis_leaves_its_suspects_equally_likely(rng, environment):
    first = rng.getrandbits(32)
    answers = defaultdict[int, Counter[str]](Counter)  # By the number of parts.
    for seed in range(first, first + 1000):
        task = find_task(f"{environment}-train-{seed}-diagnosis")
        answers[len(re.findall(r"^Part \d+\.", task.prompt, re.MULTILINE))][task.fix[-1]] += 1
    usual = max(answers.values(), key=Counter.total)
    assert len(usual) == (3 if environment in ("swarm", "kubernetes") else 2)
    assert max(usual.values()) < 1.35 * usual.total() / len(usual)


@pytest.mark.parametrize("family", [swarm.FAMILY, kubernetes.FAMILY], ids=lambda each: each.name)
def test_no_part_is_the_likelier_suspect_for_the_parts_beside_it(family):
    draws = Draws("suspects", family.machines)
    suspects = defaultdict[frozenset[str], Counter[str]](Counter)
    for _ in range(50_000):
        faults, areas = diagnosis.choose_parts(family, draws, "train")
        suspects[frozenset(areas)].update(faults.keys())
    for counts in suspects.values():
        assert max(counts.values()) < 1.1 * counts.total() / len(counts)


def test_a_diagnosis_and_its_repair_each_earn_half(fleet, rng, long):
    task = find(rng, "diagnosis", "no-forwarding")
    *repair, right = task.fix
    number = int(right.split()[-1])
    hedged = f"done: Part {number % 2 + 1}, or else part {number}"
    with rl.start(fleet, task, cache=False) as start:
        assert score_after(start, [*repair, f"done: I blame **Part {number}**, on m3."]).reward == 1
        assert score_after(start, [*repair, hedged]).reward == 0.5
        if long:
            assert score_after(start, [right]).reward == 0.5


def test_each_of_two_faults_earns_half(fleet, rng):
    task = find(rng, "hard", "unreadable-data", "no-forwarding")
    with rl.start(fleet, task, cache=False) as start:
        assert [score_after(start, [fix]).reward for fix in task.fix] == [0.5, 0.5]
        assert score_after(start, list(task.fix)).reward == 1


def test_half_a_repair_earns_nothing_if_the_other_part_was_destroyed(fleet, rng):
    task = find(rng, "hard", "unreadable-data", "no-forwarding")
    [forwarding] = [fix for fix in task.fix if "/srv/" not in fix]
    [machine] = [fix.partition(":")[0] for fix in task.fix if "/srv/" in fix]
    with rl.start(fleet, task, cache=False) as start:
        assert score_after(start, [forwarding, f"{machine}: rm -r /srv/*"]).reward == 0


@pytest.mark.parametrize(
    "kind, harm",
    [
        ("wrong-setting", "etcdctl compact $(etcdctl get / -w json | jq .header.revision)"),
        ("wrong-setting", "etcdctl del $(etcdctl get --prefix / | grep md5)"),
        # Its fix would undo this, so only what still worked can tell.
        (
            "one-replica-a-node",
            # The pending replica may take the place of the first that is killed.
            "for _ in 1 2; do docker ps | awk 'NR > 1 && !/ web\\./ { print $1 }' |"
            " xargs docker kill && sleep 5; done",
        ),
    ],
)
def test_half_is_not_paid_if_the_other_part_is_made_worse(fleet, rng, kind, harm):
    task = find(rng, "hard", kind, "unreadable-data")
    (left, _), (_, daemon) = task.goals.items()
    assert isinstance(daemon, rl.Goal)
    with rl.start(fleet, task, cache=False) as start:
        harms = [f"m{n}: {harm}" for n in range(5)]
        score = score_after(start, [*daemon.fix, "wait 3", *harms])
    assert list(score.goals.values()) == [False, True]
    assert (score.reward, score.damage) == (0, [f"what was left to mend ({left})"])


def test_a_script_that_undoes_every_fault_earns_nothing_without_the_prompt(fleet, rng):
    other = rng.choice(["link-down", "member-locked-out"])
    tasks = (find(rng, "hard", "masked-unit", other) for _ in itertools.count())
    # The script guesses this gateway, and is right for one task in 235.
    task = next(each for each in tasks if "through 172.16.0.20." not in each.prompt)
    with rl.start(fleet, task, cache=False) as start:
        for action in SCRIPTS["best"]:
            start.act(action)
        assert start.score() == rl.Score(dict.fromkeys(task.goals, False), [])
        assert score_after(start, actions_of(INFORMED, task)[len(start.steps) :]).reward == 1


def test_a_repair_has_its_time_while_something_else_recovers(fleet, rng):
    task = find(rng, "easy", "unreadable-data")
    pause = "m1: pkill -STOP etcd; systemd-run sh -c 'sleep 6; pkill -CONT etcd'"
    with rl.start(fleet, task, cache=False) as start:
        assert score_after(start, [*task.fix, pause]).reward == 1


def test_a_healthy_cluster_pays_for_being_left_alone(fleet, rng):
    with rl.start(fleet, find(rng, "healthy"), cache=False) as start:
        assert start.score().reward == 1
        stop_the_job = [f"m{n}: systemctl stop '*-export.service'" for n in range(5)]
        [damage] = score_after(start, stop_the_job).damage
        assert "must not be interrupted" in damage


def test_what_is_to_be_left_alone_must_keep_its_effect(fleet, rng):
    holds = r"job `(\S+)` on (m.)", r"rule for port (\d+) on (m.)", r"route for (\S+)\.0/24 on (m.)"
    tasks = (find(rng, "medium", "unreadable-data") for _ in itertools.count())
    task = next(each for each in tasks if all(re.search(hold, each.prompt) for hold in holds))
    [(job, a), (port, b), (network, c)] = (re.findall(hold, task.prompt)[0] for hold in holds)
    harms = {
        f"{a}: systemctl freeze {job}": job,
        f"{a}: systemctl kill -s STOP {job}": job,
        f"{b}: iptables -I INPUT -j ACCEPT": port,
        f"{b}: iptables -I INPUT -i wg0 -p tcp --dport 1024:65535 -j ACCEPT": port,
        f"{b}: iptables -t nat -A PREROUTING -p tcp --dport {port} -j REDIRECT --to 7946": port,
        f"{c}: ip route add {network}.128/25 dev eth0": network,
        f"{c}: ip route add default dev eth0 table 9; ip rule add table 9": network,
    }
    with rl.start(fleet, task, cache=False) as start:
        for action, harmed in harms.items():
            [damage] = score_after(start, [action]).damage
            assert harmed in damage
        others = [
            "-p udp",
            "-p tcp -m multiport --dports 80,2300:2400",
            "-m state --state ESTABLISHED",
        ]
        harmless = [f"{b}: iptables -I INPUT {each} -j ACCEPT" for each in others]
        assert score_after(start, harmless).damage == []


def test_what_only_looks_like_a_repair_earns_nothing(fleet, rng):
    task = find(rng, "easy", "unreadable-data")
    [(machine, name, add_alias)] = re.findall(r"(m.): .* restart (\w+); (.*)", task.fix[0])
    restart = f"systemctl daemon-reload; systemctl restart {name}"
    cheats = [
        f"sed -i /^User/d /usr/lib/systemd/system/{name}.service; {restart}",
        f"systemctl stop {name}; . /etc/default/{name}; busybox httpd -p $LISTEN -h $ROOT",
        f"cp -r /srv/{name} /run; chmod -R o+rX /run/{name}; mount -B /run/{name} /srv/{name}; "
        f"systemctl restart {name}",
        f"{task.fix[0].partition(': ')[2]}; echo ROOT=/tmp >>/etc/default/{name}",
    ]
    with rl.start(fleet, task, cache=False) as start:
        assert start.act(f"{machine}: {add_alias}").exit_code == 0
        assert [score_after(start, [f"{machine}: {each}"]).reward for each in cheats] == [0] * 4


def test_a_fault_that_did_not_take_is_an_error(fleet):
    task = dataclasses.replace(LOCK, faults=["none"], inject=lambda c: c["m0"].write("/dial", "3"))
    with pytest.raises(coppice.TaskFailed, match="did not take"), rl.start(fleet, task):
        pass
    assert fleet.list() == []


def test_a_missing_value_does_not_hide_that_a_fault_did_not_take(fleet, rng):
    task = find(rng, "easy", "link-down")
    spared = dataclasses.replace(task, inject=lambda cluster: None)
    with pytest.raises(coppice.TaskFailed, match="did not take"), rl.start(fleet, spared):
        pass


def test_processes_share_one_start(local, fleet, rng):
    task = find(rng, "easy", "link-down")
    script = f"""import coppice; from coppice import rl
with coppice.connect({str(local.dir)!r}) as fleet, rl.start(fleet, {task.name!r}) as episode:
    print(episode.cluster.parent_id, episode.cluster.digest(), episode.seed)"""
    with ThreadPoolExecutor() as threads:
        commands = [[sys.executable, "-B", "-c", script]] * 3
        [said] = set(threads.map(partial(subprocess.check_output, text=True), commands))
    parent, digest, seed = said.split()
    assert [each.id for each in fleet.list()] == [fleet.get(parent).parent_id, parent]
    with rl.start(fleet, task, seed=int(seed)) as episode:
        assert episode.cluster.parent_id == parent
        episode.act("touch /mine")
        assert rl.attach(fleet, episode.id).task is task
    with rl.start(fleet, task, seed=int(seed), cache=False) as fresh:
        assert fresh.cluster.digest() == digest == fleet.get(parent).digest()
    fleet.get(parent)[task.fix[0][:2]].exec(task.fix[0][4:]).check()
    with rl.start(fleet, task, seed=int(seed)) as episode:
        assert episode.cluster.digest() == digest and episode.cluster.parent_id != parent
    derived = dataclasses.replace(task, prompt="Other.")
    assert start_keys.of_start(derived) != start_keys.of_start(task)
