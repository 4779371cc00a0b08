# A power cycle spoilt a sound repair

**Each bundled task syncs every machine before it injects its fault. Found by a tester of the fixes.**

## How it showed
In `etcd-full`, the task's own fix followed by `power-cycle m1` scored 0, even a minute later. With `sync` first it scored 1.
The fix followed by a `reboot` of m1 scored 0 at once, and 1 after 30 guest seconds.

## The cause
Files that the environment's set-up had written were not yet on the disk, so m1's etcd came back and rejected its peers' certificates.
And the judge looked for only 13 s.

## The fix
The sync, and one more look, after 16 s.

## The test
The repair "repair, and cycle a member's power" in `tests/task_attempts.py`.

## What it costs
Five commands when a task begins. A cluster of `swarm` that is not a task's can still lose those files to an early `crash()`, as any machine would.
