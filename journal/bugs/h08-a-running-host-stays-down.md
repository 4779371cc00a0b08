# A late packet, or one sight of an old etcd, left a running host down

**A host checks each second that its `alive` key has its lease, and goes on asking an etcd that it has refused.**
On 3105860 either fault left a running host useless until somebody restarted it.
The check reads one more key in a request that was made anyway.

## How it showed

- A transaction that put `alive/NAME` was held up for 3 s. The host took another lease, and then the first arrived and moved the key to a lease that nobody renewed. `coppice hosts` said `down` from then on.
- A host that had refused an old etcd went on refusing when the right disk was put back.

## The cause

The renewal looked at the lease and never at the key. The mirror's thread ended at the first sign of a rollback.

## The fix

`Registration::Renew` reads the key with the host's record, and takes a new lease unless the key has the present one. The mirror and the writer
keep checking, as [for a lost command](l18-an-old-disk-under-one-member.md), and when etcd passes, the mirror loads the tree afresh and the host
serves again, with its clusters still in memory. It keeps its lease meanwhile, so that nobody adopts them in an old state.

## The tests

`test_old_etcd.py::test_a_host_stays_alive_though_a_lease_that_it_gave_up_arrives_late` fails on 3105860.
`witness_test.cc: RunningHostsAllRefuseItAndServeAgainOnTheRightDisk`, and the case `runs on` in `test_old_etcd.py`, cover the return of the disk.

## What it costs

Nothing more.

Found by the review of commit 3105860 that covered the journal and etcd.
