# The test of the epoch check missed its planted bug

**The link to etcd is now cut by the very transaction that holds the input, and not at a moment of the test's choosing.**
Before, another write could be the one that was stuck. The planted case then failed by chance, and its three siblings tested nothing.
The system is unchanged, so it costs nothing.

## How it showed

`test_failover.py::test_that_fails_without_the_epoch_check` sometimes gave up "waiting until far has rejoined". A client that
is held up for 1.5 s between the cut and its command brought that about in one attempt of two.

## The cause

A host has one transaction under way at a time, and the store's collection sends empty ones. If one of those began between the
cut and the command, the input stayed in memory, and was rightly dropped later. No stale write was left to land.

## The fix, which is the test

[tests/etcd_relay.py](../../tests/etcd_relay.py) stands between the host's wire and etcd, and sees each transaction. When the one with the
command's text arrives, it cuts the wire. If requests are cut, it holds that transaction until the successor has written, and
then delivers it. All four cases keep their checks, and gain two: if requests were cut, the command must be absent; and etcd must have refused the
late transaction, or committed the timely one. The wait of ten seconds for the stale write has gone.

Found by the review of commit 3105860 that covered sanitizers and flaky tests.
