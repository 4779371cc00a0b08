"""Simulates a host's queue of forks through an overload, with and without early refusals.

A host runs `slots` groups at once. Each holds its slot for 55 s on average, as a light rollout does
on a real host. Forks wait for 30 s, first come first served, and one arrival in ten is a burst of
three. Times are in seconds.
"""

import heapq
import random
from collections import deque
from statistics import median

WAIT, HOLD, OVERLOAD, RUNS = 30, 55, 300, 300


def arrivals(rng: random.Random, rate: float, start: float, end: float) -> list[float]:
    times = []
    while (start := start + rng.expovariate(rate / 1.2)) < end:
        times += [start] * (3 if rng.random() < 0.1 else 1)
    return times


def serve(
    rule: str, slots: int, times: list[float], rng: random.Random
) -> list[tuple[float, float]]:
    """When each refused fork came, and when it was refused."""
    free_at, refused = [0.0] * slots, []
    admitted: deque[float] = deque()  # When each is admitted, in order.
    waiting: list[float] = []  # When each leaves the queue.
    queued_since = 0.0
    for now in times:
        hold = rng.uniform(0.6, 1.4) * HOLD
        waiting = [leaves for leaves in waiting if leaves > now]
        if not waiting:
            queued_since = now
        while admitted and admitted[0] < now - 2 * WAIT:
            admitted.popleft()
        in_a_wait = sum(at <= now for at in admitted) / 2
        turn = max(now, free_at[0])
        if {
            "never": False,
            "oracle": turn > now + WAIT,
            "estimate": waiting and len(waiting) >= in_a_wait,
            "estimate, once the queue is old": waiting
            and len(waiting) >= in_a_wait
            and now - queued_since >= WAIT,
        }[rule]:
            refused.append((now, now))
        elif turn > now + WAIT:
            refused.append((now, now + WAIT))
            waiting.append(now + WAIT)
        else:
            heapq.heapreplace(free_at, turn + hold)
            admitted.append(turn)
            waiting.append(turn)
    return refused


for slots in 7, 28:
    for rule in "never", "oracle", "estimate", "estimate, once the queue is old":
        most = slots / HOLD
        lasts, at_once, all_refused, below, offered = [], 0, 0, 0, 0
        for seed in range(RUNS):
            rng = random.Random(seed)
            times = arrivals(rng, 2 * most, 0, OVERLOAD)
            times += arrivals(rng, 0.6 * most, OVERLOAD, OVERLOAD + 90)
            steady = arrivals(rng, 0.7 * most, 0, 3600)
            refused = serve(rule, slots, times, rng)
            lasts.append(max([at - OVERLOAD for _, at in refused] + [0]))
            at_once += sum(came == at for came, at in refused)
            all_refused += len(refused)
            below += len(serve(rule, slots, steady, rng))
            offered += len(steady)
        print(
            f"{slots} slots, {rule}: at once {at_once / all_refused:.0%}, last refusal "
            f"{median(lasts):.0f} s, within 30 s {sum(it <= 30 for it in lasts) / RUNS:.0%}, "
            f"refused at 70% load {below / offered:.2%}"
        )
