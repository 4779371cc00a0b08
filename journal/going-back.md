# Going back: what to retain, and how to look at it

## The problem

Any past state can be recomputed from a checkpoint and the inputs since. But the collector kept only what
recovery needs, which is the *latest* checkpoint. Protecting a cluster takes one. So `group.keep(winners)`
erased the past of exactly the rollouts that a researcher would want to study, within a second.

## What to retain

**Everything, while the cluster lives.** A cluster that runs for a month would keep a month of inputs in
etcd, and every upload that it was ever sent.

**Nothing, unless asked.** One only learns that a rollout was interesting afterwards.

**Every checkpoint of a sliding window.** The quickest to go back in, but the disk that it takes grows with
how hard the cluster works, and we could state no bound.

**A window that moves by milestones.** We chose this. Milestones lie every 10 minutes of guest time and
every 2,000 inputs. A cluster keeps the last checkpoint before the milestone before last, where its retained
history starts; the last one before the last milestone of each kind, where that will start next; and its
latest. The rule looks only at the tree, and only ever moves forward. That matters, because any host may
collect, from a view that is out of date, and that is safe only if garbage stays garbage. A fork of the past
goes through the guard that such forks already had, so the journal's protocols did not change.

We ran four generations of `swarm`: fork two, run four commands that each write 1 MiB, keep one, prune its
parent. The store had grown by this many MiB after each:

| | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `history=0` | 14 | 23 | 29 | 37 |
| the default | 14 | 29 | 35 | 43 |

So it cost one more checkpoint's difference, 6 MiB here, and that did not grow.

The same run showed a mistake. The last winner's history listed 8 inputs and said that 24 were forgotten:
its ancestors' inputs had gone with their checkpoints. After a search, the path that won is the very thing
that one wants to read, and to list an input needs no checkpoint. Now a lineage's last 2,000 to 4,000 inputs
stay in etcd whether or not they can be replayed. Their large data does not, since it has no small bound.

The price of so few checkpoints is time. A rollout of 52 guest seconds on `swarm` took 12.5 s of CPU. Forks
at 1 s, 10 s and 50 s into it took 0.55, 1.8 and 1.1 s; the last had a checkpoint near it. These and the
figures below are single runs on a machine that was busy with other work.

## An instant is not always a place to stop

A cluster cannot be cut inside a window in which a command has output. Rounding every time down to the grid
would be simple, but live clusters are cut between grid instants, and the time of such a fork must name that
same fork. So the replay goes to the very nanosecond, and only if it cannot stop there, on to the end of the
window. No input can have entered in between, for the same reason that no cut can be taken.

## Capture by replay

A tap on the running cluster has to be switched on before the trouble, and must either drop frames or stall
the guests when its reader is slow. A tap on a replay has neither fault: the reader's pace is the replay's
pace, and the cluster is not involved. It costs the CPU time again. Capturing all of that rollout, 6,289
frames, took 10.7 s of CPU. What we gave up is watching traffic as it happens.

At first a replay returned only when it had 4 MiB of frames. That whole rollout had 1.2 MB, so nothing was
sent until the end, and a client that had gone would not have been noticed. It now returns every second too.

## Which files differ

The hash trees say which disk pages differ: the whole of `diff` took 41 ms on two of those clusters. We meant
to map the pages to names with libext2fs, and did not. The disk is not the file system: a file written in the
last half minute is usually only in the guest's memory, and those are the files that one asks about. It would
also have had a parser in C read what a hostile guest wrote.

Forks are cheap, so we ask the guests, in a throwaway copy of each side. Sizes and times, which rsync trusts,
are not enough here: siblings that run `echo a > f` and `echo b > f` write files of the same size at the same
nanosecond. So files changed since the histories parted are hashed as well. With all five machines of `swarm`
differing it took 8.9 s, which is why it is an option.
