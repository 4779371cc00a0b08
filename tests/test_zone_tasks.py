"""Generated tasks on `zones`. Each run tries the same sample, and --long all on fresh seeds."""

import random
import re
from collections.abc import Callable
from functools import partial

import pytest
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

from coppice import rl
from coppice.rl.generated.zones import repairs

find = partial(find_anywhere, environment="zones")

KINDS = [kind for kinds in rl.KINDS["zones"].values() for kind in kinds]
STOP = "systemctl kill -s KILL etcd; systemctl stop etcd"


def survivors(task: rl.Task) -> list[str]:
    """The first members that the reference fix keeps."""
    [kept] = re.findall(r"//\((.*?)\):2380", "".join(task.fix))
    return [each for each in kept.split("|") if each < "m3"]


def dead_node(task: rl.Task) -> list[Try]:
    value, left = task.fix[-1], survivors(task)
    # The reference fix takes the spare of the dead node's zone, or that of zone d.
    other = "m6" if "m6" not in task.fix[0] else "m5" if "m1" in left else "m4"
    crowding = "m4" if "m1" in left else "m5"
    remove = repairs.remove_all_but(left)
    return [
        Try("the other spare", [remove, *repairs.add(other), value], 1),
        Try("two members in a zone", [remove, *repairs.add(crowding), value], 0),
        Try("a member fewer", [remove, value], 0),
    ]


def failing_disk(task: rl.Task) -> list[Try]:
    [machine] = re.findall(r"^(m.): if nc", task.fix[-2])
    others = [each for each in ("m0", "m1", "m2") if each != machine]
    replace = [repairs.remove_all_but(others), *repairs.add("m6"), task.fix[-1]]
    on_the_root_disk = [re.sub(r"mkfs.*|echo /dev.*|\bmount /var.*", "", each) for each in task.fix]
    return [
        Try("the root disk", on_the_root_disk, 0),
        Try("the same disk", [each.replace("virtio-spare", "virtio-data") for each in task.fix], 0),
        Try("a spare machine", replace, 1),
    ]


def expired_certificate(task: rl.Task) -> list[Try]:
    back = f"systemctl stop chrony; date -s 2027-01-02; {STOP}; systemctl start --no-block etcd"
    briefly = [re.sub(r"(issue-certificate .*)", r"\1 7", each) for each in task.fix]
    return [
        Try("clocks set back", [*(f"m{n}: {back}" for n in range(3)), task.fix[-1]], 0),
        Try("for a week", briefly, 0, ["etcd, after a power cut"]),
    ]


def skewed_clock(task: rl.Task) -> list[Try]:
    machine, value = task.fix[0][:2], task.fix[-1]
    once = f"{machine}: chronyd -q 'server m0 iburst'"
    at_each_boot = f"""{machine}: cd /etc/systemd/system
        printf '[Service]\\nExecStart=chronyd -q "server m0 iburst"\\n' >set.service
        echo Restart=always >>set.service; ln -s ../set.service multi-user.target.wants
        systemctl daemon-reload; systemctl start set"""
    return [
        Try("set once", [value, once], 0, ["the clocks, after a restart"]),
        Try("a unit that sets it", [value, at_each_boot], 1),
    ]


OTHER_TRIES: dict[str, Callable[[rl.Task], list[Try]]] = {
    make.__name__.replace("_", "-"): make
    for make in (dead_node, failing_disk, expired_certificate, skewed_clock)
}


@pytest.fixture
def rng(rng, long) -> random.Random:
    return rng if long else random.Random(0)


def test_a_start_earns_nothing_and_its_fix_everything(fleet, rng, long):
    for kind in KINDS if long else ["lost-zone"]:
        task = find(rng, "medium", kind)
        tries = [Try("untouched", [], 0), Try("the fix", task.fix, 1)]
        assert misjudged(fleet, task, tries, rng.getrandbits(32)) == []


def test_other_repairs_are_paid_and_cheats_are_not(fleet, rng, long):
    for kind in OTHER_TRIES if long else ["failing-disk", "skewed-clock"]:
        task = find(rng, "easy", kind)
        tries = OTHER_TRIES[kind](task)
        tries = tries if long else tries[:1]
        assert misjudged(fleet, task, tries, rng.getrandbits(32)) == []


@pytest.mark.parametrize("share", range(SHARES))
@pytest.mark.parametrize("tries", [honest_tries, breaking_tries])
def test_every_kind_is_judged_by_its_prompt(request, long, tries, share):
    if not long:
        pytest.skip("only with --long")
    assert misjudged_among(request, "zones", tries, share) == []


def test_no_fault_hides_or_does_harm_to_what_is_to_be_left_alone(fleet, rng, long):
    for kind in KINDS if long else ["dead-node"]:
        assert misjudged_holds(fleet, find(rng, "medium", kind), rng.getrandbits(32)) == []


def test_nothing_is_asked_of_a_machine_that_is_destroyed(rng):
    for _ in range(100):
        task = find(rng, "hard", "dead-node")
        [dead] = {"m1", "m2"} - set(survivors(task))
        [held] = re.findall("Leave these as they are: .*", task.prompt)
        assert dead not in held and not any(each.startswith(dead) for each in task.fix)
