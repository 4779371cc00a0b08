# On one thread, replays that nobody asked for stopped the host's own clusters

**On a host with one thread, a replay that no client waits for has one share and no credit.**
A command that took 2 s alone had taken 18.8 s beside six orphans, and ended only after all of them.
It now took 2.2 s, both alone and beside them.

## How it showed

After a failover, an heir's own live clusters stood still until every orphan had been replayed.

## The cause

Such replays may take half of the cores. That was kept by counting them, and at least one must run, so on one core it took all: with 64 shares and 8 s of credit,
it went first for 512 s of CPU time.

## The fix

The daemon marks such a part of a replay `shares_only_core`, and the engine then schedules it as an ordinary cluster. When a client asks for the cluster,
the next part, within about 0.1 s, has its shares back.

## The tests

`SharesTest.AReplayIsAssuredOfAShareAndHasManyUnlessItMustShareTheOnlyCore`, which fails if the engine ignores the mark, and
`ReplayQueueTest.OnOneCoreAnUnaskedReplaySharesIt`.

## What it costs

A busy host with one thread recovers such orphans more slowly. There is a new field between the daemon and its engine, which are always of one build.

Found by the review of commit 3105860 that covered the fleet.
