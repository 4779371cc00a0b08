# A cluster's share of etcd started afresh at each restart or move

**The number and size of the inputs that count against a cluster's share are now written with its horizon.
A host that restarts, or takes the cluster over, carries on from them.
It adds two fields, of about six bytes, to a record that is written anyway.**

## How it showed

By reading: the account was only in the owner's memory. While no checkpoint could be taken, a cluster got a new share at each restart, and enough of those would fill the room.

## The fix

`InputLogs::Drain` writes `held_inputs` and `held_bytes`, and whatever reads a horizon takes them out again, so that they do not pass to a fork's origin.
Reading the inputs themselves would have cost up to a share, 186 MiB, for each cluster.

## The test

`space_test: AClustersShareOutlastsARestartAndAMove`, which fails without the fix.

## What it costs

Inherited inputs are taken to be of equal size, so a checkpoint that frees only some of them frees an estimate. An earlier release writes no account, and keeps a stale one,
which can count only for as many inputs as the cluster still holds.

Found by a developer, by reading.
