# Stored folders of earlier releases

**Decision:** keep archives that the real old builds wrote, with a guest of a few pages in the place of Linux.
Nine archives take 3.0 MB, and their 28 cases took 405 CPU seconds. No further commit is built in CI.
They showed that machine version 3 changed after 3fa088c.

## The problem

Stored data must open in every later release, but only 2e434e9's was tested. We were about to delete the code for mixed builds, which lies among the code for old data,
to change etcd's members, and to move every file of the machine.

## The options

| | cost | verdict |
|---|---|---|
| Build each commit in CI, as for 2e434e9 | 310 to 390 compilations each, which took 5 to 8 minutes with 12 jobs on a busy machine. Each also boots Linux for each of its machine versions. It grows with every release, and needs git's history. | No |
| Store folders of `minimal` | Not tried: one export of it is over a gigabyte. | No |
| Store only the journal, and boot the root again | The image comes from a Debian mirror, which changes, so the digests would. No old pack would be read. | No |
| **Store folders of a bare-metal guest** | 130 to 700 KB each. | Chosen |

The old builds are not patched. `make.py` puts the guest into their cache, under the name that `coppice-image --name` gives, and they boot it through their own `create`.
The guest speaks the agent's protocol. It keeps files on its disk, always has frames in flight, and answers a command with a hash of all that it has received, and when.
So one answer vouches for a whole history.

One client program runs on the old build, with the old Python package, and then on today's. The test compares what the two were told. That also shows that a program of that time still runs.

etcd's log names its ports, so a folder cannot be given new ones. Each case runs in a network namespace of its own.

## What it leaves out

Old kernels and agents are stored data too, and these archives have none. `test_upgrade.py` still builds 2e434e9 for those.
The folders are those of `coppice up`. A deployed fleet's are covered only by the upgrade under load.

bd21cb9's archives add amd64, for which the same guest has a runtime of 90 lines, a backup, and standbys. A standby may be lost at no cost but time, so a build that could not read one would pass by replaying.
That case therefore plants a bug which spoils any replay from before the standby.

## What it found

All that 2e434e9, 3105860 and 207145a wrote opened whole, with versions 2, 3 and 4. We had expected the same of 3fa088c, which added version 3. But its version 3 had another future,
and a replay of its inputs ended in `DataLoss`, in 207145a as well.

The history of `version-3.txt` says why. 3fa088c introduced the number. The agent monitor (7b2ca77) and the stalls (5288da2) came within the next hour, and each changed the pins, for the last time in 853fde8.
Our rule allows that until a version is released. Both behaviours store the same tag, so an export does not say which it had, and no build can give both their futures.

The archive of 853fde8 passes every case. Three of 3fa088c's are expected to fail, since they ask for the draft's future. Two others show what does hold: its folders, stopped or crashed, and its exports open with their digests.

## Replaying the draft

We first wrote that nothing could be done about the draft's crashed folders. That was wrong: the draft followed version 2's rules exactly, and every build still has those.

| option | verdict |
|---|---|
| Run a cut as the draft for ever if its agents have spoken and it has no monitor's state, which a released version 3 always has by then | It would give the draft's future too. But 3105860 and 207145a have run such checkpoints on as the released version, and those histories would be lost instead. Not built. |
| Mark the cluster in the journal | No record says which builds have owned a cluster. Not built. |
| **In a recovery, replay a segment as released, and if that diverges, as the draft** | Chosen. Fingerprints and digests decide, so nothing that opened before changes. A segment of version 3 that is really damaged is replayed twice. |

The cluster then goes on as the released version, so no replay can cross that point. Recovery therefore records a checkpoint there before the cluster runs.
With that line taken out, the test's second crash ends in `DataLoss`. Forks of the past into the draft's history are still refused.

The order was wrong. An input that is in flight at a crash leaves the horizon without a fingerprint, and the draft recorded no digests. The released rules then passed unchecked, and a state that no client had seen was served.
Now the draft's rules come first if no member of the starting cut has a monitor's state and the cluster has no digest. A recovery records one as the draft ends, and saves no progress while the rules are in doubt.
