# An unrecorded fork answered after its prune

**A host that was cut off from etcd went on running commands in an unrecorded fork for 2 s after another host had confirmed its prune. It now reads etcd before it answers.**

A tester of the fleet (a model) found it. A recorded cluster's answer waits for a write, which fails once the cluster is pruned. An unrecorded one's waited for nothing, and looked only at the mirror.

The prune could instead wait until the owner has heard of it. But then a dead host would hold up every prune of a judge's copy until its lease ended.

`test_unrecorded.py -k not_heard_of` failed without the fix.

## What it costs

Each answer of an unrecorded fork waits for one linearizable read, which the host's concurrent answers share. That is no write and no flush. It was not timed.
