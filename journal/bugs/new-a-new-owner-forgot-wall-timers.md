# A move or a recovery restarted an idle clock, and forgot a streaming task's deadline

**A cluster's horizon now records where `idle=` stopped its clock, and how long each streaming task has left.
The next owner goes on from there, whether it gets the cluster by a move, a restart or a failover.
No two hosts compare their clocks.**

## How it showed
A cluster whose clock `idle=` had stopped ran for that long again after every move or recovery, and so parted from a twin that had stayed.
A task that `Start` had given a deadline ran on for ever, unless its client was there to cancel it.

## The cause
Both lived only in the owner's memory. An `Exec`'s retry tells the next owner its deadline, but a `Start` has been answered, and is never sent again.

## The fix
`Position.timers`, in the horizon's record. An owner notes a stopped clock whenever it reads the engine's status: twice a second, and before `status` answers.
The note names its position, so it means nothing once the cluster has run on or had an input. A recovery that ends there starts the cluster as idle, and any use wakes it.
A deadline is recorded before `Start` answers, and the time that is left is written each second.

## The test
`tests/test_wall_timers.py`.

## What it costs
- A small write when a clock stops or goes on, and one each second for a cluster that has a streaming task with a deadline.
- A deadline is late by the outage, and by up to two seconds. A clock that was still running, or had stopped unseen within the last half second, begins its `idle=` afresh.
- Format: `Position.timers` and `Control.idle`. A host of an earlier release ignores the first, and keeps the bug.

Found by a developer, following up what the documents admitted.
