# A host that failed at each start kept its clusters

**After ten processes in a row that ended within 5 s of serving, or sooner, a host waits 30 s before it registers again, if any other host is alive.**
On 3105860 a host whose engine could not start, restarted each second, kept its clusters through 106 failures and 120 s.
A host that has been mended may have to wait those 30 s once.

## How it showed

The shipped unit restarts a host every second, without limit. With a broken installation, its clusters never answered until the unit was stopped.

## The cause

Each start took a lease of 5 s before it could fail, and other hosts go by the lease alone.

## The fix

[`ShortLives`](../../src/host/short_lives.h) counts such processes in the host's folder, whatever ended them, and the next one stays away
for longer than a lease and the planners' longest wait. Taking the lease only once the host serves would not have covered a crash just afterwards.

At first every short life counted. `test_moves.py` then failed: a sound host that it killed ten times in quick succession stayed away, and lost its cluster to another.
A process that has run one of its own clusters for a client now clears the count. At first any answer did, so a client that polled kept a failing host alive.
And a process is counted before it takes its lease, since it may crash while it loads the tree.

## The test

`test_a_host_that_answers_between_its_crashes_is_not_kept_away` shows the second rule, and `being_polled` its limit.
`test_starts_and_stops.py::test_a_host_that_fails_at_each_start_gives_up_its_clusters_and_can_come_back` fails on 3105860. Its second case crashes just after it has registered.

## What it costs

The wait above, also for a sound host that is killed ten times in quick succession with no cluster run. A lone host never waits. The host's folder gains the file `short-lives`.

Found by the review of commit 3105860 that covered the journal and etcd.
