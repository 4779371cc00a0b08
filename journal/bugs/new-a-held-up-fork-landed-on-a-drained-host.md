# A fork that was held up landed on a host whose drain had finished

**The transaction that gives a host a new or moved cluster fails if that host is drained. The call is then placed afresh.**

## How it showed

Found by the tester of the core. A fork reserved room on h1, and its parent's engine was stopped for 7 s. `coppice drain h1` succeeded meanwhile.
The fork then gave h1 two clusters, which ran there for good.

## The cause

Only a reservation checked for a drain. A drain waits for open reservations, but one lapses after 5 s, and its fork can still be recorded after that.

## The fix

`ExpectNotDrained` in [plans.cc](../../src/tree/plans.cc), for every create, fork and move. It also compares the key that each drain writes, so a stale view of the tree cannot pass.

## The test

`test_a_fork_that_is_held_up_does_not_land_on_a_host_that_was_drained_meanwhile` in [test_draining.py](../../tests/test_draining.py), which fails without the fix.

## What it costs

One more comparison in those transactions. A fork that races the start of a drain is now repeated by its client, where its clusters used to be made and moved.
