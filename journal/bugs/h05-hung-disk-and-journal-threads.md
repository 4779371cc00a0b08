# A hung disk, or a stuck thread of the journal, kept its host's clusters for ever

**A host whose store has waited 20 s for one call to its disk lets its lease lapse, if another host is alive.
Others then adopt its clusters, and send their copies elsewhere.
The journal's writer and mirror are watched like the loop, and the daemon restarts if one stops.**

## How it showed

With reads of one store hung, its cluster gave no answer in 150 s, though two other hosts had every page. With its syncs hung, large inputs and checkpoints waited on
other hosts too. With the journal's writer stopped, no command was answered, and `doctor` found nothing.

## The cause

The lease is renewed by a thread of its own, which stopped only for a stuck loop. A copy to another host ends only when that host's lease does.

## The fix

Each call to the store's disk is marked with a `DiskCall`, and the loop counts how many of its looks have seen the same one. While it gives up its lease, the host also fails
`Ping`, which would otherwise hold off the failover. That one rule mends the copies too, so they got no limit of their own, which a large copy could have outlasted.

The writer and the mirror both wake every second or so, and have hung if they stop running. At first the mirror was judged only after someone had waited for it, and as a thread that does jobs.
Its test then hung once. The writer's wake-ups passed for a long job, which excuses other jobs, and a mirror that stops while it polls gRPC's sockets lets no call arrive to wait for it.

Two gaps of that fix were closed later. With one member of etcd the writer also waits for the file `etcd-revision`. Behind a stalled write of that it passed for stuck after 12 s, and the daemon restarted.
That wait is now a `DiskCall` like the store's. And a host whose own disk had stalled still adopted the clusters of others, which is needless when every disk has. One whose own disk has not answered for 10 s now plans no failover, nor for 8 s afterwards.

## The test

`tests/test_hangs.py`: `test_a_host_whose_disk_hangs_gives_up_its_clusters`, `test_copies_go_round_a_host_whose_disk_hangs` and `test_a_host_whose_journal_is_stuck_restarts`. `watchdog_test` has the rule for threads that wake.
`stalled_note_of_etcds_progress` and `own_disk_has_stalled` show the two gaps.

## What it costs

A write that meets a hung disk waits about 25 s. A disk that takes over 20 s for one call costs its host's clusters a failover. A host whose own disk is that slow is slow to take over from a lost one.
A lone host still waits for its disk, and a thread of the
journal that spins is not found. No format changes.

Found by the review of commit 3105860 that covered what the documents already admitted, and the one that covered the storage path.
