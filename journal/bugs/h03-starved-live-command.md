# A live cluster's command got no CPU time while short forks kept coming

**All work that a client waits for is now assured of a share: a live cluster's commands and advances, and replays, as well as a stepped cluster's.**
Beside three short rollouts at a time on one thread, a long command had had 0.06 s of CPU time in 90 s.
It now had 7.5 s, and the short ones 66.

## How it showed

The command ran for about 11 s of CPU time and then stood still, so its `timeout` could never pass. It may be the command of 340 s in
[the run on thirty hosts](../thirty-hosts-against-their-goals.md); we have not shown that.

## The cause

A new cluster starts level with the last that ran, and has a head start of 2 s. While each ends within its head start, that level never rises.
A live cluster's credit stops at 8 s, so after 10 s it was behind every newcomer for good. The guard against starvation covered only stepped clusters,
on the theory that live ones had their credit. A replay had the same limit, 64 times later.

The same could happen to any cluster beside first commands, which are boosted past even a starved task.

## The fix

`Pilot::ClaimAt` assures every cluster, which takes effect while a client waits for it. A starved task that boosted ones have kept waiting four
times as long, and at least 0.32 s, gets one turn ahead of them.

A live cluster that nobody waits for can still fall behind without limit on such a host. It runs again when it is next asked for something.

## The tests

`SharesTest.ALiveClustersCommandIsAssuredOfAShare`, `SharesTest.AReplayIsAssuredOfAShare...` and
`Scheduler.AnAssuredCommandGetsTurnsBesideBoostedTasksThatNeverEnd`, which all fail without the fix.

## What it costs

On an overloaded host, long commands of live clusters take up to half of an equal share each from short ones, and a first command can wait for one turn of 20 ms.

Found by the review of commit 3105860 that covered what the documents already admitted.
