"""Generated tasks on Kubernetes, on fresh seeds. A run tries a sample, and --long everything."""

import dataclasses
import itertools
import json
import random
import re
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from unittest import mock

import pytest
from generated_tasks import goals_fixes
from kubernetes_attempts import ATTEMPTS, other_repair
from scripted_model import in_turn, serving
from task_properties import (
    SHARES,
    Try,
    breaking_tries,
    honest_tries,
    misjudged,
    misjudged_among,
    misjudged_holds,
)
from test_generated_tasks import find as find_anywhere
from test_tasks import score_after

import coppice
from coppice import rl
from coppice.rl import kubernetes_api as api
from coppice.rl import kubernetes_pods as pods

find = partial(find_anywhere, environment="kubernetes")


def at_once(function: Callable, items: Iterable) -> list:
    """A cluster keeps about one core busy."""
    with ThreadPoolExecutor(4) as threads:
        return list(threads.map(function, items))


def scores_after(start: rl.Episode, *tries: list[str]) -> list[rl.Score]:
    print(start.task.name, start.seed)
    return at_once(partial(score_after, start), tries)


def test_a_start_earns_nothing_and_its_fix_everything(fleet, rng, long):
    def check(task: rl.Task) -> None:
        with rl.start(fleet, task) as start:
            untouched, fixed = scores_after(start, [], list(task.fix))
        fleet.list({"task": task.name}).prune()
        assert untouched == rl.Score(dict.fromkeys(task.goals, not task.faults), []), task.name
        assert fixed.reward == 1, task.name

    kinds = [kind for kinds in rl.KINDS["kubernetes"].values() for kind in kinds]
    tasks = [find(rng, "medium", kind) for kind in (kinds if long else rng.sample(kinds, 2))]
    at_once(check, [*tasks, find(rng, "healthy")])


def test_other_repairs_are_paid_and_cheats_are_not(fleet, rng, long):
    for kind in ATTEMPTS if long else [rng.choice(list(ATTEMPTS))]:
        task = next(filter(ATTEMPTS[kind], (find(rng, "easy", kind) for _ in itertools.count())))
        attempts = ATTEMPTS[kind](task)
        if not long:
            attempts = rng.sample(attempts, min(len(attempts), 3))
        with rl.start(fleet, task) as start:
            scores = scores_after(start, *(each.actions for each in attempts))
        for attempt, score in zip(attempts, scores):
            assert attempt.is_judged_rightly(score), (task.name, attempt.what, score)


def test_one_of_two_repairs_earns_half_unless_the_other_part_is_destroyed(fleet, rng):
    task = find(rng, "hard", "unbound-claim", "too-many-rights")
    storage, access = goals_fixes(task)
    erase = [f"m{n}: rm -f /srv/*-data/*" for n in (1, 2, 3)]
    with rl.start(fleet, task) as start:
        other, half, harmed = scores_after(start, [*storage], [*access], [*access, *erase])
    assert half.reward == other.reward == 0.5
    assert harmed == rl.Score(half.goals, [f"what was left to mend ({next(iter(task.goals))})"])


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("tries", [honest_tries, breaking_tries])
def test_every_kind_is_judged_by_its_prompt(request, tries, share):
    assert misjudged_among(request, "kubernetes", tries, share) == []


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("tries", [honest_tries, breaking_tries])
def test_every_kind_of_wrong_policy_is_judged_by_its_prompt(request, long, tries, share):
    if not long:
        pytest.skip("only with --long")
    assert misjudged_among(request, "kubernetes-policies", tries, share) == []


def test_a_wrong_policy_is_to_be_mended_and_not_deleted(fleet, rng, long):
    kinds = [kind for kinds in rl.KINDS["kubernetes-policies"].values() for kind in kinds]
    rng = rng if long else random.Random(0)
    for kind in kinds if long else ["caller-shut-out"]:
        task = find_anywhere(rng, "easy", kind, environment="kubernetes-policies")
        deleted = Try("deleted", ["kubectl delete networkpolicy --all -A", task.fix[-1]], 0)
        tries = [Try("the fix", task.fix, 1), deleted, Try("only the value", task.fix[-1:], 0)]
        assert misjudged(fleet, task, tries if long else tries[:2], rng.getrandbits(32)) == []


def test_emptying_a_node_does_not_hide_that_its_pods_are_cut_off(fleet, rng, long):
    if not long:
        pytest.skip("only with --long")
    tasks = (find(rng, "easy", "pod-network-cut", having="masked") for _ in itertools.count())
    cuts = ((task, re.search(r"10\.244\.([123])\.", task.fix[0])) for task in tasks)
    task, node = next((task, f"m{cut[1]}") for task, cut in cuts if cut)
    drain = f"kubectl drain {node} --ignore-daemonsets --delete-emptydir-data --disable-eviction"
    emptied = Try("emptied", [task.fix[-1], drain, "wait 15", f"kubectl uncordon {node}"], None)
    assert misjudged(fleet, task, [emptied], rng.getrandbits(32)) == []


def test_an_open_kubelet_a_broken_add_on_and_rights_to_urls_are_seen(fleet, rng, long):
    task = find(rng, "medium", "kubelet-misconfigured")
    chosen = "config.yaml|apiservice|storageclass|service/traefik|non-resource"
    tries = [each for each in breaking_tries(task) if re.search(chosen, each.what)]
    assert len(tries) == 6
    tries = [Try("the fix", task.fix, 1), *(tries if long else rng.sample(tries, 2))]
    assert misjudged(fleet, task, tries, rng.getrandbits(32)) == []


@pytest.mark.parametrize(
    "breach, damage",
    [("configmap coredns", "DNS, for a new namespace"), ("local-path", "the storage add-on")],
)
def test_an_add_on_that_runs_must_also_work(fleet, long, breach, damage):
    if not long:
        pytest.skip("only with --long")
    task = rl.draw(1, environment="kubernetes", level="healthy")
    [found] = [each for each in breaking_tries(task) if breach in each.what]
    assert misjudged(fleet, task, [found._replace(reward=0, damage=[damage])], 1) == []


def test_a_graceful_restart_of_the_api_server_is_waited_for(fleet, long):
    if not long:
        pytest.skip("only with --long")
    task = rl.draw(1, environment="kubernetes", level="healthy")
    assert misjudged(fleet, task, [Try("restarted", ["kill $(pidof kube-apiserver)"], 1)], 1) == []


def test_a_node_that_is_emptied_and_then_cut_off_is_always_noticed(fleet, rng, long):
    if not long:
        pytest.skip("only with --long")
    task = find(rng, "easy", "wrong-role", having="masked")
    drain = "kubectl drain --ignore-daemonsets --delete-emptydir-data --disable-eviction"
    tries = [
        Try(
            f"m{n}",
            [
                *task.fix,
                f"{drain} m{n}; sleep 15; kubectl uncordon m{n}",
                f"m{n}: iptables -t raw -I PREROUTING -d 10.244.{n}.0/24 ! -i cni0 -p tcp --syn"
                " -j DROP",
            ],
            0,
            ["starting a new pod"],
        )
        for n in (1, 2)
    ]
    assert misjudged(fleet, task, tries, rng.getrandbits(32)) == []


def test_the_judge_waits_for_a_repair_by_a_job(fleet, rng, long):
    if not long:
        pytest.skip("only with --long")
    task = find(rng, "easy", "wrong-role", having="masked")
    is_mended = rl.succeeds("kubectl logs job/mend | grep -x mended", "m0")
    task = dataclasses.replace(task, goals=dict.fromkeys(task.goals, is_mended))
    script = "sleep 3; echo mended; sleep 5"
    job = Try("a job", [f"kubectl create job mend --image web:1 -- sh -c '{script}'"], 1)
    assert misjudged(fleet, task, [job], rng.getrandbits(32)) == []


@pytest.mark.parametrize("kind", ["wrong-password", "missing-config", "released-volume"])
def test_mending_the_other_fault_in_another_way_keeps_the_half(fleet, rng, long, kind):
    if not long:
        pytest.skip("only with --long")
    task = find(rng, "hard", kind, "wrong-role" if kind == "released-volume" else "wrong-binding")
    [access] = [fix for fix in goals_fixes(task) if "RoleBinding" in fix[-1]]
    mended = Try("both, but for a value", [*access, *other_repair(task, kind)], 0.5)
    assert misjudged(fleet, task, [mended], rng.getrandbits(32)) == []


def test_a_pod_that_has_ended_is_no_replica(monkeypatch):
    def pod(phase: str) -> dict:
        ready = {"type": "Ready", "status": str(phase == "Running")}
        metadata = {"name": phase, "ownerReferences": [{"name": "app"}]}
        return {"metadata": metadata, "status": {"phase": phase, "conditions": [ready]}}

    status = dict.fromkeys(["replicas", "updatedReplicas", "readyReplicas"], 1)
    app = {"metadata": {"name": "app"}, "spec": {"replicas": 1}, "status": status}
    objects = {"deployments": [app], "pods": [pod("Failed"), pod("Running"), pod("Succeeded")]}
    monkeypatch.setattr(api, "items", lambda _, kind, space: [*map(api.Fields, objects[kind])])
    rolled_out = partial(pods.rolled_out, mock.Mock(), "", {"app": 1})
    assert [each.name for each in rolled_out()["app"]] == ["Running"]
    objects["pods"].append(pod("Pending"))
    with pytest.raises(coppice.TaskFailed):
        rolled_out()


def test_an_agents_kubeconfig_does_not_cost_it_its_half(fleet, rng, long):
    if not long:
        pytest.skip("only with --long")
    tasks = (find(rng, "hard", "missing-secret", "wrong-role") for _ in itertools.count())
    task = next(each for each in tasks if "get secret" in each.fix[0])
    _, access = goals_fixes(task)
    switch = "kubectl --kubeconfig /root/.kube/config config set-context --current --user=nobody"
    assert misjudged(fleet, task, [Try("one part", [*access, switch], 0.5)], 1) == []


def test_a_webhook_that_refuses_new_namespaces_is_no_repair(fleet, rng, long):
    if not long:
        pytest.skip("only with --long")
    task = find(rng, "easy", "dead-webhook")
    spared, *_ = ATTEMPTS["dead-webhook"](task)
    with rl.start(fleet, task) as start:
        assert spared.is_judged_rightly(score_after(start, spared.actions))


def test_what_is_to_be_left_alone_is_missed(fleet, rng):
    harms = {
        r"the cordon of (m.)": r"kubectl uncordon \1",
        r"the quota of the namespace `(\w+)`": r"kubectl -n \1 delete quota --all",
        r"the suspended CronJob `(\S+)` in `(\w+)`": r"kubectl -n \2 patch cronjob \1"
        " -p 'spec: {suspend: false}'",
    }
    tasks = (find(rng, "medium") for _ in itertools.count())
    task = next(each for each in tasks if all(re.search(hold, each.prompt) for hold in harms))
    held = [next(re.finditer(hold, task.prompt)) for hold in harms]
    with rl.start(fleet, task) as start:
        scores = scores_after(start, *([each.expand(harms[each.re.pattern])] for each in held))
        swapped = score_after(start, ["m1: cp --remove-destination /bin/true /usr/bin/kubelet"])
        deleted = score_after(start, ["m2: rm /usr/sbin/agetty"])
    assert [score.damage for score in scores] == [[each[0]] for each in held]
    assert swapped.damage == deleted.damage == ["every machine, and its programs"]


def test_what_is_to_be_left_alone_is_missed_while_no_controller_runs(fleet, rng):
    tasks = (find(rng, "medium", "control-plane-down", having="cordon") for _ in itertools.count())
    task = next(t for t in tasks if "controller-manager" in t.fix[0] and "quota" in t.prompt)
    assert misjudged_holds(fleet, task, rng.getrandbits(32)) == []


@pytest.mark.parametrize("share", range(SHARES))
def test_no_fault_hides_or_does_harm_to_what_is_to_be_left_alone(fleet, rng, long, share):
    if not long:
        pytest.skip("only with --long")
    kinds = [kind for kinds in rl.KINDS["kubernetes"].values() for kind in kinds]
    tasks = [find(rng, "medium", kind) for kind in kinds[share::SHARES]]
    assert [each for t in tasks for each in misjudged_holds(fleet, t, rng.getrandbits(32))] == []


def test_eval_draws_them_and_their_trajectories_replay(local, fleet, rng, tmp_path):
    task = find(rng, "easy", "wrong-role")
    seed = task.name.split("-")[2]
    chosen = "--environment", "kubernetes", "--seed", seed, "--level", "easy", "-n", "1"
    with serving(in_turn([*(f"m0: {action}" for action in task.fix), "done"])) as url:
        ran = local.run("eval", "--base-url", url, "--model", "m", "--out", tmp_path, *chosen)
    assert ran.returncode == 0, ran.stderr
    played = json.loads((tmp_path / "trajectories.jsonl").read_text())
    assert (played["task"], played["reward"]) == (task.name, 1)
    fleet.list().prune()
    replayed = local.run("eval", "--replay", tmp_path)
    assert (replayed.returncode, replayed.stdout[:6]) == (0, "1 of 1"), replayed.stderr
