"""One training step, as `make demo` shows it.

A Docker Swarm has a fault. It is forked into exact copies, and in each an agent tries a different
repair and gets a reward. Two copies are kept, and the better is forked again.
"""

import argparse
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from display import Board, heading, line, size, spinner

import coppice
from coppice.local import LocalFleet

FAULT = """docker service scale --detach web=3
           docker node update --availability pause m3
           etcdctl put /web/state broken"""

# The agent here picks from these at random. A real one would ask a model.
ACTIONS = {
    "list nodes": "docker node ls",
    "read logs": "journalctl -u docker -n 20",
    "scale to 2": "docker service scale --detach web=2",
    "scale to 4": "docker service scale --detach web=4",
    "scale to 5": "docker service scale --detach web=5",
    "activate m3": "docker node update --availability active m3",
    "pause m4": "docker node update --availability pause m4",
    "mark healthy": "etcdctl put /web/state healthy",
}
ACTIONS_EACH = 3

# Prints a reward out of 12: up to 5 for replicas, 5 for nodes, and 2 for what etcd says.
JUDGE = """replicas=$(docker service ls --format '{{.Replicas}}' | cut -d/ -f2)
           nodes=$(docker node ls | grep -c Active)
           healthy=$(etcdctl get /web/state | grep -c healthy)
           curl -fsS -m 2 --retry 10 --retry-all-errors localhost >/dev/null 2>&1 || replicas=0
           echo $((replicas + nodes + 2 * healthy))"""
BEST_REWARD = 12


def fork(parent: coppice.Cluster, copies: int) -> tuple[coppice.Group, float, float]:
    """Returns the copies, and the seconds until they were ready and until they were usable."""
    began = time.perf_counter()
    # A stepped clock moves only during commands, so a reward depends on the actions alone.
    group = parent.fork(copies, clock="stepped")
    ready = time.perf_counter() - began
    line(f"ready in {ready * 1000:.1f} ms: saved in the journal, and able to run")
    with spinner("running a command on every machine"):
        results = [result.check() for result in group.exec(["/bin/true"])]
    usable = time.perf_counter() - began
    line(f"usable in {usable * 1000:.0f} ms: all {len(results)} machines have answered")
    line(f"the parent stood still for {group.cut.parent_pause * 1000:.2f} ms")
    return group, ready, usable


def show_that_they_are_identical(group: coppice.Group) -> None:
    with spinner("hashing every copy's memory, disks, registers and network"):
        [digest] = set(group.digests())
    line(f"all {len(group)} are identical, byte for byte: {digest[:16]}")


def run_rollouts(group: coppice.Group) -> coppice.Group:
    """Returns the best two. Each of the others is pruned as soon as two have beaten it."""
    plans = [random.sample(list(ACTIONS), ACTIONS_EACH) for _ in group]

    with Board(len(group), ACTIONS_EACH + 1, BEST_REWARD) as board, group.best(2) as best:

        def rollout(index: int) -> int:
            manager = group[index]["m0"]
            for action in plans[index]:
                manager.exec(ACTIONS[action], timeout=60)
                board.advance(index)
            reward = int(manager.exec(JUDGE, timeout=120).check().stdout)
            board.finish(index, reward)
            best.offer(group[index], reward)
            return reward

        with ThreadPoolExecutor(len(group)) as threads:
            rewards = list(threads.map(rollout, range(len(group))))

    ranking = sorted(range(len(group)), key=lambda index: -rewards[index])
    for title, index in ("best", ranking[0]), ("second", ranking[1]), ("worst", ranking[-1]):
        line(f"{title:6} {group[index].id}  reward {rewards[index]:2}  {', '.join(plans[index])}")
    return best.winners


def main(fleet: coppice.Fleet, copies: int) -> None:
    heading("Start a five-machine Docker Swarm")
    with spinner("the first time, this builds and boots it, which takes minutes") as show:
        # Once its copies are at work, nobody uses the original, and its live clock may stop.
        base = fleet.create("swarm", progress=show, idle=10)
    columns = r"table {{.Hostname}}\t{{.Status}}\t{{.ManagerStatus}}"
    line(base["m0"].exec(["docker", "node", "ls", "--format", columns]).check().stdout)

    heading("Break it")
    with spinner("two replicas are removed, a node is paused, and etcd says so"):
        base["m0"].exec(["sh", "-ec", FAULT]).check()
        line(f"reward now: {base['m0'].exec(JUDGE).check().stdout.strip()} of {BEST_REWARD}")

    heading(f"Fork it into {copies}, while it runs")
    group, ready, usable = fork(base, copies)
    show_that_they_are_identical(group)

    touched = sum(activity.touched_bytes for activity in fleet.activity(weigh=True))
    used = sum(host.used_bytes for host in fleet.hosts())

    heading("Try a different repair in each, and keep the best two")
    began = time.perf_counter()
    winners = run_rollouts(group)
    rollouts = time.perf_counter() - began
    line(f"{len(fleet.list())} clusters remain: the original, {winners[0].id} and {winners[1].id}")

    heading(f"Fork the winner into {copies}, for the next step")
    _, ready_again, usable_again = fork(winners[0], copies)

    heading("In all")
    line(f"ready     {ready * 1000:.1f} ms, then {ready_again * 1000:.1f} ms")
    line(f"usable    {usable * 1000:.0f} ms, then {usable_again * 1000:.0f} ms")
    line(f"rollouts  {copies} in {rollouts:.1f} s, on {len(os.sched_getaffinity(0))} cores")
    line(
        f"memory    {size(used)} held {copies + 1} clusters just after the fork. Unshared, "
        f"they would take {size(touched)}: {touched / used:.0f} times as much"
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--copies", type=int, default=48)
    parser.add_argument("--memory", help="the host's budget, such as 16GiB")
    options = parser.parse_args()
    with LocalFleet(options.memory) as local, local.connect() as fleet:
        main(fleet, options.copies)
