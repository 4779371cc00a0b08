# A host stopped though its memory had the last copy

**A host that is told to stop tries every second to save such a cluster, and stays until it has. `down` fails after 12 s, and leaves it and etcd running.
A lone host first reads its whole store. With `minimal`, on a busy machine, that took `down` from 0.1 s to 1.4 s.**

**How it showed.** [L09](l09-failed-repair-never-retried.md) made the stop fail and say so, but the host went all the same.

Looking for others of the kind found a worse one. If a pack was deleted or cut short, and nothing had read it since, `down` succeeded in 0.1 s and the cluster was lost. Its checkpoint had seemed to need no writing.
Three more killed a host unasked: `down` if etcd could not start, `up` after 120 s of restarting a host for new members, and the systemd unit after ten minutes. None does now.

**What else was considered.** Comparing the packs' names and sizes would cost nothing, and would miss a flipped bit. A host among others does not read its store, since they have copies.

A host still stops if only a new checkpoint fails, since a replay makes that good, or if the copy in memory is not whole either.

**The tests.** `test_repairs.py: stays_owed` and `nothing_has_read`.

**What it costs.** A lone host's stop grows with its store. A host whose disk stays broken must be killed.

## It was not only lone hosts

The guess that "a host among others" need not read its store was wrong twice. A drained host counted as another, though it holds nothing. And the hosts of `coppice up --hosts N` share a disk, so one accident reaches all copies.
In both cases `down` succeeded and the cluster was lost, though memory had it. Now every host that has a cluster in memory reads its store before it stops, and before it hands clusters over.
Asking the others to vouch for their copies would need them to read theirs, which costs the same. `test_repairs.py: no_sound_copy`.
