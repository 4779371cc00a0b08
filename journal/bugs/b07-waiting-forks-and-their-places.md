# A waiting fork lost its place when its parent moved, and held back forks for other hosts

**The queue is ordered by when each fork began to wait, at whichever host.
A fork follows its parent at once, with the time that it has waited.
One that names its hosts keeps later forks off those hosts only.**

## How it showed
Of two forks with `wait=20`, the one that came 9 s later was served, and the first, whose parent had moved, was refused after 30 s.
While a fork waited for one full host, a fleet with two empty hosts refused live forks as "the fleet is full".

## The cause
The ticket and the wait were made anew on each host, and a fork that was not first slept in its old host's queue. The queue did not know what a fork was waiting for.

## The fix
`ForkRequest.waited_us` carries a duration, so no clocks are compared. A move or a prune wakes the parent's forks.
A later fork is placed without the hosts that earlier ones have named, and queues behind them if it fits nowhere else.

## The test
In `tests/test_waiting_calls.py`, `test_a_waiting_fork_keeps_its_place_when_its_parent_moves` and `test_a_fork_that_waits_for_one_host_keeps_others_off_that_host_only`.

## What it costs
One field in the protocol. A host of an earlier release ignores it, and puts the fork last. Several forks may now ask for room at once, if they want different hosts.

Found by the review of commit 3105860 that covered the fleet.
