# Some replays were not checked against memory and disks

**A fork's digest is now recorded for its siblings on other hosts too, by the parent's host, in `origin/ID`.
A fork of the past is checked by a copy that runs on to the next digest.
The result of a command, a transfer or an advance waits for a digest, which can double the time until a fork is usable.
What ran after the last result, just before a crash, is still checked by registers and counters alone. Found by a developer, by reading.**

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
A wrong byte that the guest has overwritten by then, unread, still passes. If the later history is damaged or [no longer fits](new-a-check-of-the-past-stalled-its-fork.md), or the parent cannot be cut for 10 s, the fork goes ahead with a warning in the log, since it is the way out of such trouble.

Such a fork was then not checked at all, though the trail had digests from before its moment. Found by a developer, by reading. Now every replay of the past, for a capture too, stops at the trail's last digest on its way and checks it (`Goal::digest`).
That costs one more cut, and a hash of what the replay has written. The test is `checked_up_to_its_last_result`, which deletes a later input from etcd, and failed before.
At first the replay kept that cut, and so both versions of each page that it then rewrote. A tester of the fix saw a fork of 620 MiB stall, with a budget of 1 GiB and a nearly full disk. The cut is now dropped once it is checked.
No test shows that. So near the budget, the same fork is made in one run and refused for want of room in the next, and it once stalled with no such cut.

**Results.** The first run's memory goes with its process, so only a hash that was recorded before an answer can show a difference, and that must read every page written since the last.
Replaying twice would find only what goes wrong by chance. So an Exec, an Advance that has arrived, and a Receive that gives a task's end now call `PageDigester::AwaitDigests`, and the digest goes to etcd in the same write as the answer.
Cancelled tasks and the ends of forwarded connections do not wait. The test is `straight_after_a_result`, which failed before. The other tests now write with no result, so that they still depend on the background's digests.

It cuts the cluster at every command, and hashes what that has written. Medians in ms for a stepped Swarm, in two runs each by turns, on five cores of a machine at a load of 30 to 60:

| | before | with it |
|---|---|---|
| `echo` | 7, 16 | 14, 16 |
| `sleep 1` | 112, 138 | 130, 151 |
| writing 64 MiB | 489, 609 | 703, 737 |
| a fork of 48, and `echo` on all 240 machines | 186, 277 | 390, 393 |

On 16 idle cores, all of the fixes together against 3105860 (medians of three runs of 300 forks each, by turns; the host disturbed one of ours):

| | 3105860 | with the fixes |
|---|---|---|
| *ready*, p50 and p99, ms | 5.5, 11.9 | 6.4, 10.7 |
| *usable*, p50 and p99, ms | 80, 117 | 176, 307 |
| one command, p50, ms | 7.3 | 18.9 |
| CPU time of a run, s | 435 | 860 |
| peak resident memory, MiB | 2,749 | 3,516 |

An earlier measurement, before this fix and some forty smaller ones, had *usable* at 80 and 114 ms. This fix was not measured alone there.

*Ready* does not wait for it. A live cluster comes back at the instant of its digest, which is a moment after its result.

**What is left.** Output and cancelled tasks [now wait too](output-left-without-a-digest.md). The second and the last of these [have since been mended](a-result-left-without-its-digest.md).

- What ran after the last result: half a second before a fork's digest, 5 s in a cluster that is then left alone, and a minute in one that never is. A fork cannot wait for a hash and still cost the same whatever its parent wrote
  ([1,040 ms for a busy one](../checking-a-replay.md)), and a terminal or a connection would pay for one at every piece of output.
- In a fork of the past whose later history cannot be replayed, what ran between its last result and its moment, or all of it if the cluster has moved or been recovered since. Nothing that the first run left can check that.
  To refuse the fork would withhold a sound past from those who need it most, for fear of a second bug. `checked_since_its_last_result` is expected to fail.
- An Exec or an Advance goes without its digest at its deadline (`no_longer_than_its_deadline`). At first it waited on, and a tester of this fix got none of a group's 48 finished results.
  Fetching such a result's large output does not wait again (`takes_no_second_digest`). The end of a stream [keeps to its deadline](new-a-finished-transfer-missed-its-deadline.md) too.
- A result goes without its digest after 10 s, since a cluster that is stalled within a step cannot be cut, and the client that waits may be the only one who can free it.
