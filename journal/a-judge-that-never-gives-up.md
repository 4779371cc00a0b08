# A judge that never gives up

**The judge stops early only when a repair has passed every check. Any failure that it finds sooner is checked again once the time to settle is over.
This replaces a guess that nothing was under way, which [gave 0 to right repairs](bugs/the-judge-gave-up-on-a-repair-that-had-time-left.md).**

## The problem

[To save CPU](the-cost-of-a-score.md), each task had a probe for whether its fault was still there. That refused a repair in the background, so we added a survey of processes, units and timers.
That missed containers that were about to start, so we added those. Then it missed a restart delay, which is only in a Swarm manager's memory. Any program can hold work in its memory, so no survey can be complete.

## The options

| | verdict | cost |
|---|---|---|
| Add restart delays to the survey. | Wrong at the next corner. | None. |
| Always wait the whole time, and look once. | Right. | Every repaired episode waits 40 or 90 guest seconds more. |
| Look early, and put off the audits until the time is over. | Right. | Every repaired episode waits 14 or 64 guest seconds more. |
| Look early. After an early failure, judge a fresh fork that waits. | Right. | Only failures pay. |

We chose the last. The fork must be fresh, since an audit restarts services and deletes pods, and so may spoil a repair or complete one. The first fork is pruned before the second is made, so a score still needs room for only one.

A user's probe may reboot its copy, and so spoil a repair at an early look. So every failure after several looks gets the second fork, unless the task says `harmless_looks`, as the bundled ones do.
For those, a goal that is simply unmet needs no second fork: the looks go on to the end. Each look begins with the goal that was unmet last time, and stops there if it still is.
A lapse or a failed audit after the time to settle needs none either, since the prompt asks that everything works by then.

`Task.stuck` and `Goal.stuck` remain, for a user who has a proof. No bundled task uses them.

A fork bomb used to end a score at once. It now runs for the time to settle, with no probe beside it, since a crowd of threads may pass.

## What it costs

These are the engine's CPU seconds for one score, from `bench/generated_tasks.py -n 3 --level easy --seed 1 --threads 2`. Both judges ran once, on one engine and image.
The machine's load was 124 for the old judge and 81 for the new, which about doubles every figure, and favours the new.

| `swarm` | the judge that gave up | this one |
|---|---|---|
| untouched | 3.4, 2.1 and 2.4 | 6.8, 4.8 and 5.4 |
| straight after the fix | 14.9, 16.2 and 15.1 | 14.7, 13.0 and 12.9 |

So an untouched Swarm went from 17% of the cost of a repaired one to 42%.

On `kubernetes` we ran only the new judge, on three other tasks at a load of about 100. An untouched cluster took 36 CPU seconds on average, and a repaired one 52.
That is 70%, where the old judge's figures from a quiet machine, 1.1 and 27, give 4%. An idle Kubernetes is dear, and the wait is 90 s.

On a quiet machine, by turns with 78276454, [a whole scored Swarm episode](../docs/performance.md#one-host) cost 19.5, 24.2 and 18.8 CPU seconds, against 18.8, 18.0 and 20.5.
The medians differ by 4%, which is within the old build's range. That includes udev and the hashing of programs' blocks, but not yet of their inodes.

We did not measure an episode that needs the second fork. It pays for its early attempt, and then for the whole wait and a second watch.
