"""The judge pays for what a Swarm prompt asks, and only for that. A run tries a sample of
task_properties.py, and --long all. test_kubernetes_tasks.py does the same on Kubernetes."""

import re

import pytest
from task_demands import DEMANDS
from task_properties import (
    SHARES,
    Try,
    breaking_tries,
    honest_tries,
    misjudged,
    misjudged_among,
    misjudged_holds,
)
from test_generated_tasks import find

from coppice import rl


def test_every_demand_is_in_some_prompt():
    drawn = [rl.draw(seed, environment=each) for each in rl.KINDS for seed in range(500)]
    prompts = [task.prompt for task in (*drawn, *rl.TASKS.values())]
    assert [each for each in DEMANDS if not any(re.search(each, p) for p in prompts)] == []


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("tries", [honest_tries, breaking_tries])
def test_every_kind_is_judged_by_its_prompt(request, tries, share):
    assert misjudged_among(request, "swarm", tries, share) == []


@pytest.mark.parametrize("share", range(SHARES))
def test_no_fault_hides_or_does_harm_to_what_is_to_be_left_alone(fleet, rng, long, share):
    if not long:
        pytest.skip("only with --long")
    kinds = [kind for kinds in rl.KINDS["swarm"].values() for kind in kinds]
    tasks = [find(rng, "medium", kind) for kind in kinds[share::SHARES]]
    assert [each for t in tasks for each in misjudged_holds(fleet, t, rng.getrandbits(32))] == []


def test_a_bad_route_spares_the_machine_of_the_systemd_service():
    tasks = [rl.draw(seed, level="hard") for seed in range(2000)]
    patterns = r"On (m.), the enabled", r"(m.) should route"
    pairs = [[re.findall(p, t.prompt) for p in patterns] for t in tasks if "bad-route" in t.faults]
    assert len(pairs) > 50 and all(server != router for server, router in pairs)


def test_harm_beside_a_repair_is_seen_and_a_look_around_is_none(fleet, rng):
    task = find(rng, "easy", "unreadable-data")
    chosen = "wg0 down|web=6|bin/crun|dport 2379|look around|background"
    tries = [t for t in (*honest_tries(task), *breaking_tries(task)) if re.search(chosen, t.what)]
    assert len(tries) == 6
    assert misjudged(fleet, task, tries, rng.getrandbits(32)) == []


def test_a_lost_worker_and_a_refused_customer_are_seen(fleet, rng):
    task = find(rng, "easy", "access-denied")
    chosen = "node rm|pidof dockerd|echo D:|twice"
    tries = [t for t in (*honest_tries(task), *breaking_tries(task)) if re.search(chosen, t.what)]
    assert len(tries) == 6
    assert misjudged(fleet, task, tries, rng.getrandbits(32)) == []


def test_the_repair_of_a_full_etcd_outlasts_tests_of_it(fleet, rng):
    task = rl.TASKS["etcd-full"]
    write = "head -c 300000 /dev/zero | tr '\\0' x | etcdctl put /test"
    tested = Try("tested", [*task.fix, *[write] * 3], 1)
    assert misjudged(fleet, task, [tested], rng.getrandbits(32)) == []


def test_the_orders_must_be_served_to_every_customer(fleet, rng):
    task = rl.TASKS["disk-full"]
    [(what, actions, *_)] = [each for each in breaking_tries(task) if "echo D:" in each.what]
    refused = Try(what, actions, 0, ["the orders, for some"])
    assert misjudged(fleet, task, [refused], 1) == []
