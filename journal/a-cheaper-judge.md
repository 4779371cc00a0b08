# A cheaper judge

**Scoring was two thirds of an episode's time. Most of that is the cluster's own idling, which a judge that waits the whole time cannot avoid.
We removed what was the judge's own: the listing of programs, and the journal of its fork. What is left is listed at the end, with its size.**

## Where a score's time went

These are the engine's CPU seconds for one score, on fc7e6b33. They are means over four generated tasks on `swarm`, and two on `kubernetes`, each scored 10 guest seconds after its last action.
The machine was crowded, with a load of 50 to 100 on 32 cores, so compare figures only within a column. The `kubernetes` columns already have the first change below.

| | `swarm`, failed | `swarm`, solved | `kubernetes`, failed | `kubernetes`, solved |
|---|---|---|---|---|
| Idling, while it settles or is watched | 4.5 | 3.1 | 33.3 | 7.8 |
| The programs | 1.2 | 2.4 | 0.9 | 1.6 |
| Connecting from every address | | 2.3, and 1.0 to fetch a page from each | | 3.0 |
| Starting pods, and a volume | | | | 21.4 |
| All | 6.5 | 14.5 | 36.3 | 40.2 |

## What gained

Each figure is for that change alone. Instructions repeat exactly, and CPU times vary by a third.

| change | before | after |
|---|---|---|
| Check the programs from outside. | 1.24 CPU seconds a check, of which `find` had 0.85. | 0.49, for a failure's one check and for the first of a success's two. |
| [Judge in an unrecorded fork.](unrecorded-forks.md) | A command cost 13 ms in etcd and the daemon, and a `status` 11 ms. | 2.7 ms, and 0.5 ms. |
| Hash a disk without writing the fork's inputs. | 9 ms in etcd and the daemon, ten times a check. | 0.6 ms. |
| Start two programs for each ping of the mesh, not five. | 119 million instructions. | 58 million. |
| Save the shell's state once for a simple action, not three times. | 13.8 million instructions an action. | 11.3 million. A bare `bash -c true` takes 2.9. |

### The programs

`find` listed every program on each machine, to see a removal, a new file that hides an old one, or a mount. The host already hashed the files' blocks and inodes.
It now hashes the links and folders too. If those and the mounts are as they were, no name can lead anywhere new, and nothing is listed. Otherwise that machine alone gets the old listing.

That was wrong, and an attack showed it. Root can change a program, sync, and then write the old inode back to the raw disk. The disk is as it was, and Linux still remembers the change.
So the last check before a reward is paid lists every machine, as before. Only a failure's check, and the one before the watch, go by the disk.

That also closed a known cheat, the raw edit of a link's or folder's inode. A link's inode must simply never change. A folder's may, since it can gain files, and Linux never rereads one that is in use.
So the judge has Linux write the folders' inodes back, and sees whether that changes them on the disk.
Our first version still paid 1. The judge looks twice before it believes damage, and its first look had undone the edit. The finding is now noted on the judge's machine.

## What did not gain, or was not built

- **Announcing a stranger by an ARP request,** so that the target need not broadcast for it. Eight scans took 690 million instructions before, and 691 after. We had guessed that the broadcast woke the other machines, but any frame to the judge does. See below.
- **Stopping early on a failure,** when no action holds the drawn value that the goal needs. An action can encode that value, so this is a guess and no proof.
- **Not looking for damage when no goal is met.** It would save about 0.5 CPU seconds an episode, or 3%. But a score is documented to list any damage, and trainers log it.
- **Dropping the check of `keep` before the watch.** A goal could then be met by damage that is undone before the second check.
- **Counting a slow look's time against the time to settle.** It would save 1% on average, and take away slack on which some right repairs depend.
- **Overlapping Kubernetes's audits.** They last 9 guest seconds, and only 1.5 of their 8.3 billion instructions are idling. The rest starts pods. Overlap could save about 1% of an episode.

## What stands in the way

1. **The idle cluster.** A failure on `kubernetes` runs 16.1 billion instructions, and 15.0 of them are its 90 s of idling.
2. **The switch floods every frame for the judge,** whose secret Ethernet address belongs to no port. Each machine takes an interrupt to drop it. We estimate that at 40% of a scan, and 2 to 3% of an episode. A port could be given a second address by an input, as a link is given a fault. Learning addresses would not suit [parallel replay](parallel-replay.md).
3. **An action is three journaled inputs:** a mark that it has begun, the command, and its record. Each costs about 15 ms outside the guest. One request with a task for each machine would save one of them, or 2%.
4. **The guest agent escapes its output a byte at a time.** Reading BusyBox and the agent is 100 of the 186 million instructions of a check of the programs.

## A right repair that earned 0 by chance

After the mesh was mended, etcd's member came back in 0 to 82 s, by when the repair was made. Its peers were writing to old connections, whose retransmissions TCP had put off for up to two minutes.
Adding a restart to the task's own fix would have left the lottery to every agent. So the managers now have `tcp_retries2=6`. At twelve moments in two tasks, the member was back within 6 s.

## A kept value that drifts

`rl.start` saw only a value that changed within a second. A longer watch at the start would cost every start, and still miss a longer episode.
Watching the judged copy would let an agent void its bad episodes, by changing the value again and again. So when damage would cost a reward, the healthy cluster is made again and left alone for as long. If its value changes too, the score raises.

We first looked at that cluster only at growing gaps, so that siblings could share the looks. A value that was away for ten seconds fell between two of them, and cost a right repair its reward.
The judge now notes when it reads each value, and the healthy cluster is also read at that moment. Moments differ between siblings, so they share the set-up and no longer the waiting.
