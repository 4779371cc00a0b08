# Some replays were not checked against memory and disks

**A fork's digest is now recorded for its siblings on other hosts too, by the parent's host, in `origin/ID`.
A fork of the past is checked by a copy that runs on to the next digest.
The last seconds before a crash are still checked by registers and counters alone. Found by a developer, by reading.**

**How it showed.** It needs a replay that goes wrong, so another bug or a planted one. With `replay.wrong_disk_byte`, a cluster answered as if nothing had happened in three cases:
a sibling on another host that crashed within 5 s of its fork, or was never opened there; any cluster that crashed straight after an answer; and a `fork(at=)`.

**Cause.** A digest was kept only in a cluster's horizon, which only its owner writes. The host that hashes a fork's cut is the parent's, so it recorded the digest for its own siblings alone.

**Fix.** Half a second after the fork, as for its own siblings, that host writes one record for each of the others. It needs no hashing, since the cut was hashed to be lent, so it never
waits in the queue of digests, and is never dropped from it. The transaction compares the owners' stamps, so no record outlives its cluster, and does not move them, so it holds no other host up.
A replay checks the record unless the horizon has a later digest.

**Test.** `test_replay_checks.py: never_took_a_digest`, with and without the plant. On the build before the fix, that sibling was served with the wrong byte.

**Cost.** Nothing before *ready*. One more transaction for each fork that spans hosts, a record of about 100 bytes for each far sibling, and one more key to read in a replay and to delete with a cluster.
An earlier release ignores the records, and its collector leaves them behind in etcd.

**A fork of the past.** Its instant is chosen afterwards, so the first run has no digest of it. Before the fork is recorded, a copy of its cut now runs on to the nearest point that has one:
a digest in the owner's `DigestTrail`, a checkpoint, or the present, which is hashed for the purpose. The trail has up to 256 digests, and ends with the cluster's stay in that engine, since a recovery may take another path.
A cut that passes joins it, so a search of the past does not replay the same stretch again and again. The test is `in_a_fork_of_the_past`, which failed before.

That fork takes longer by the second replay. It is as a rule under a minute of the cluster's run, and after a move or a restart it reaches to the next checkpoint.
A wrong byte that the guest has overwritten by then, unread, still passes. If the later history is damaged or [no longer fits](bug-new-a-check-of-the-past-stalled-its-fork.md), or the parent cannot be cut for 10 s, the fork goes ahead with a warning in the log, since it is the way out of such trouble.

**What is left.** It has a test in `test_replay_checks.py` that is expected to fail.

- **The last seconds** (`straight_after_an_answer`): half a second after a fork, 5 s after an answer, and a minute in a cluster that is never left alone. The first run's memory goes with its process,
  so only a hash that was recorded before the answer could show a difference. [That was built and measured](checking-a-replay.md): 24 ms for a command or a fork of a quiet Swarm, and 1,040 ms for a busy one,
  where a fork is ready in 5. It is possible, and we have not paid that for a check on other bugs. Replaying twice would find only what goes wrong by chance.

**An attempt at those seconds.** We had each Exec, and each Receive that gives a task's end, call `PageDigester::AwaitDigests` before it confirms, for up to 1 s. The digest then goes to etcd in the same write as the answer.
With that, a wrong byte in memory or on a disk was found after a crash that came straight after a result, and the tests of recovery and deadlines passed. For a stepped Swarm (one run, on a machine at a load of about 90):

| command | the engine's CPU time, ms: before | with it | median wait, ms: before | with it |
|---|---|---|---|---|
| `echo` | 6.3 | 12.1 | 20 | 23 |
| `sleep 1` | 155 | 189 | 226 | 310 |
| writing 64 MiB | 1,300 | 1,400 | 2,170 | 2,310 |

It is not in the code yet. It cuts the cluster at every command, and has not been through the whole suite or the fault tests, so this is a fix that is left to try.
It would not cover the time after the last result, nor the half second after a fork, which cannot wait for a hash and still cost the same whatever its parent wrote.
