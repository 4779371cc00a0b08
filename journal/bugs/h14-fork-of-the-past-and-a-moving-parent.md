# A fork of the past never ended while its parent kept moving

**A move waits, before it stops the cluster, for the forks of its past that are being replayed.
Forks that come while a move is waiting wait for the move, and then replay at the new owner.
So neither can starve the other, and a move throws no replay away.**

## How it showed
A `fork(at=)` that took 7 s alone had not ended after 16 moves and 60 s.

## The cause
Only the parent's owner can record a fork. If the parent had left by the end of the replay, the router began again at the new owner.

## The fix
`Mover::Detain`, which each attempt holds from its start until the group is recorded. A move that had to wait catches up with the cluster again before it stops it. A replay ends when its client goes.

## The test
`test_a_move_throws_away_no_replay_for_a_fork_of_the_past`, in `tests/test_waiting_calls.py`.

## What it costs
A move, a drain or a rebalancing of that cluster can take as much longer as one replay. The cluster runs meanwhile.

Found by the review of commit 3105860 that covered the fleet.
