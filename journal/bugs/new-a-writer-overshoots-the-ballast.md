# A fast writer overshot the ballast, and etcd stayed full

**A member with a quota under 512 MiB now learns its size after every few puts, and the largest ballast is 256 MiB, where it was 64.
So a program that writes as fast as it can, one put after another, no longer leaves etcd full.
One that has more than the ballast in flight at once still can. That is open.**

## How it showed

The two tests that fill an etcd of 32 MiB slept between their puts, because without the sleep they could leave it with more live keys than its quota. Prunes and failover then waited for an operator.

## The cause

etcd compares its quota with the size of its database as of the last commit, and commits ten times a second. The ballast shrinks with the quota, but a tenth of a second's writes do not.

## The fix

`LocalEtcd` passes `--backend-batch-limit`, at half as many of the largest puts as the ballast holds, where that is under 64 MiB.

## What is still open

etcd admits a write before it has applied those ahead of it, and applies all that it has admitted, so no ballast bounds what many writers at once can add.
Once live keys exceed the quota, etcd 3.4 refuses every put until keys are deleted or its members restart with a larger quota. The keys are not ours to delete, and a host
cannot restart the members. Raising the quota unasked would also hand the same program more of the disk each time. The log and `coppice doctor` say what to do.

Nothing else that etcd offers bounds a burst. A ballast as large as all that it can admit, 5,000 requests of 1.5 MiB, would be most of the default quota, and it counts streams for each connection only.
Its own users and roles would not help: the program has the fleet's key for etcd, with which it could as well delete the tree. No confirmed write is lost, and no answer is wrong meanwhile.

## The tests

`space_test.cc` and `test_full_etcd.py::test_one_that_another_program_has_filled_takes_prunes_and_failover` no longer sleep.
`space_test: TheFastestWriterDoesNotOvershootTheBallast` uses the largest puts, and failed in two runs of six without the fix.
`test_one_that_a_burst_has_filled_takes_writes_again` shows what is open, in one run of three, and is expected to fail.

## What it costs

With a quota under 48 MiB each write commits the database too, which is two more syncs. An etcd of the default quota that nears half full holds 192 MiB more of zeros.
An etcd that Coppice does not start needs the option from its operator.

Found by a developer, following up what the documents admitted.
