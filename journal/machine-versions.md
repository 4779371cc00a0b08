# Upgrades that keep exactness

A cluster keeps the machine version that it was created with, every build runs them all, and new clusters get the newest that every host runs.
Commit 2e434e9 and its successor agree on all 80 pinned digests, and a fleet of three was upgraded under 5,454 checked calls with every promise kept.
When a host is rolled back, newer hosts take the clusters that it cannot run: eight answered again 0.2 to 0.4 s after it had restarted.

## The problem

Commit 2e434e9 had one constant, `kMachineVersion`, in the magic number of every saved machine. Its plan for an upgrade was to stop cleanly, so that
every cluster had a checkpoint and no inputs to replay, and then to relabel the checkpoints. But the new build refused the old magic number, so raising the
constant stranded every fork and export. With one host of three upgraded, a fork was reported ready and two siblings were `DataLoss`. No test pinned a
digest, so forgetting to raise the constant would have shown only as a user's failed replay.

## Convert old clusters, or keep running them?

Converting is what the old plan meant to do, and it keeps the machine free of `if (version >= 3)`. We did not build it, since it cannot meet the need at any speed. A
fleet that was killed has inputs to replay, which need the old behaviour anyway. So does `fork --at`. And siblings on an old and a new host would part.
Keeping each version, as QEMU keeps its machine types, costs a branch for each later change.

The version went into `MachineState` and the header of its saved registers, where the old constant was, so version 2's bytes are unchanged. Registers are a plain struct
that is saved and hashed as it lies in memory. Version 2 is its first 1,936 bytes, and later versions append.

## Old hosts know nothing of this

Hosts of 2e434e9 place and adopt by their own rules, and cannot be changed. Three ways to live with them:

| | why, or why not |
|---|---|
| Create the newest version at once, and place it only on new hosts | The first upgraded host would get every new cluster, with no host to fail over to. An old host that plans a failover would hand them to old hosts. |
| Wait for the last host, and then lock old hosts out, as etcd does | The only lock that 2e434e9 obeys is a record that it cannot parse. It then aborts and advises restoring etcd from a backup, which would lose data. It would also forbid a rollback. |
| Wait for the last host, let old ones return, and take away what they cannot run | **Chosen.** |

Taking a cluster from a living host is safe because that host cannot have run it: 2e434e9 checks the magic number before anything else. The transaction compares the host's
record, so it fails if the host has meanwhile registered again with a newer build. Each host's mirror counts clusters by owner and version, so the search costs nothing
until there is something to find.

We first guarded against wrong errors on the hosts alone: a new host answers `Unavailable` for such a cluster, and it checked `diff`. The tests showed that to be too little. Clients go straight to the owner,
and an old owner answers `DATA_LOSS`. No record that we could write changes that answer, so both clients now recognize the old host's two messages, and the check of `diff` was dropped.
In five rollbacks on a busy machine the clusters had moved within 50 ms of the old host serving, but a client can ask sooner, and there may be no new host left.

The price of waiting for the last host is that a new host must create the older version, so a package holds each environment twice: 130 MB more for `minimal`, and 354 MB for `swarm`.
Reusing the fleet's existing cut by name would have been free, but a user's folder can have a bundled environment's name.

## Pins that can fail

A digest of a booted Debian would change with the mirror, and one of a compiled test guest with the compiler. So the pinned guests are binaries in the repository, and the fuzzers'
programs come from seeds. The same workloads are built into a checkout of 2e434e9, which shows that version 2's pins are really that commit's.

The first workloads ran 88 to 100% of the lines of each file of the CPU, MMU and devices, and 95% of the switch and the agent channel. That told us less than we thought. Limits are constants, and a line that
compares with one runs without reaching it. We added workloads for the limits, and then made 20 small changes, one at a time. Five were missed: both limits on the agent's bytes in a window, the limit on queued bytes, the order
in which a full switch drops frames, and a number in the disk's configuration space. Each now has a workload, and all 20 are caught. One version takes about 4 s to check.

The pins do not cover which inputs the daemon makes of a call, nor where the engine stops a stepped cluster. A change there leaves saved histories valid, but parts siblings that are given the same
calls on hosts of different builds. `test_upgrade.py` compares the two builds on Linux guests for that, with commands, a timeout, lost frames, a power cycle and a crash.

## A call that the old host lacks

The test of a rolling upgrade once found its last old host dead, of a null tag from gRPC's completion queue. We had assumed that it was safe to send an old host a new method and to read `UNIMPLEMENTED` as its answer.
But gRPC 1.51's own refusal seems to race when several threads poll the queue. A test that sends 200 unknown calls at once crashed the current build too, with the same fault, in three runs of three.
A host now refuses unknown methods itself, through a generic service, and never sends a new method to a host whose record shows that it predates moves. No test checks the second half, but for the rolling upgrade's rare crash.
