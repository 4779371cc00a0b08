# Holders that restarted collected copies that were still claimed

**A host that starts keeps all that it found on its disk until every other host has listed its claims, or has been deposed.
A host that has not answered used to count as one that claims nothing.
An object whose holders changed before it was named is counted again at once.**

## How it showed

A host copied a large input to two others, and was paused before the journal named it. The two restarted, and collected their copies. The write was then
confirmed on one disk of three, and the loss of that disk lost the cluster.

## The cause

After a start, each living host was a claimant with no roots, and stayed so if it did not answer in 2 s. A host whose lease had lapsed, but which could still commit, was
no claimant at all. The survey that the restarts set off ran before the object was named, and the next came a minute later.

## The fix

Every other host begins as an *unheard* claimant. While one is left, the store pins the packs that it found, and collects only later garbage. Only a failover deposed
hosts, and only those with clusters, so a host now also deposes an unheard one that has none and has been down for 20 s.

When a claim ends, and a host has come, gone or restarted since it began, the owner syncs the journal and surveys its objects.

## The test

`tests/test_repairs.py`: `test_holders_that_restart_keep_the_copies_of_a_host_that_they_cannot_ask`. `test_a_host_that_stays_down_...` guards the fix itself: the pins do end.

## What it costs

Garbage from before a start stays while another host does not answer: 20 s or so if that is down, and for as long as it is cut off from this one but holds its lease, or is down
with clusters that nobody adopts. A host without clusters that was cut off for that long restarts when it returns. No format changes.

Found by the review of commit 3105860 that covered the storage path.
