# Who makes a start, and from what

Processes that want the same start now choose its maker without a clock. All generated tasks fork one base, in which the judge's machine has already booted.

## Two makers

Each process that found no start created a cluster, and the oldest went on. "Oldest" was by the clock of whichever host had created it. A latecomer on a host that is behind looked older than one
that had already begun, so both went on, with different secret seeds, and a group was no longer of siblings.

| option | |
|---|---|
| The lowest id wins | The same fault: the first has begun before the second exists. |
| etcd's revision in each cluster's record | Right, but a new field in the API for one client's use. |
| A shared `request_id` | It goes on naming a cluster that has been pruned. |
| **Burns's mutual exclusion** | Create, and then list. Go on only when alone; give way to a lower id; wait for a higher one. It needs only that a list is linearizable. |

Writing the test showed a second way to part a group. A process without a seed took the oldest start of any seed, and that could change when another process made one with a seed of its own.
Those without a seed now have a key of their own. That also keeps a seed that somebody knows out of their episodes.

The test negates the times that a list returns. It does not run hosts with wrong clocks.
