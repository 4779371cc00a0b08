# What a backup may delete

**Decision:** a backup deletes a state only on proof that the fleet descends from it, or has given it up. The fleet keeps *marks* that give that proof.
Without proof the state is held, until `--drop` names it.

Guards that looked for a disaster had been added twice, and [were passed four more ways](bugs/a-backup-destroyed-what-it-was-keeping.md). A list of ids cannot tell "given up" from "not yet restored", or "ran on" from "went back".

| option | verdict |
|---|---|
| Refuse the backup when in doubt | The fleet's new work then has no backup until someone reads the schedule's log. |
| Keep every state | A live cluster would add one at each run. |
| Compare positions | A cluster that went back soon passes the old position by another path. |
| Compare etcd's revision | Likewise. |
| Record in etcd each id that a restore has yet to bring | It says nothing of a restore of another copy, or of an etcd that went back. |
| **Marks: empty keys, whose revisions order the backups and restores** | They go back in time with the fleet, and their number does not depend on the clusters'. |

These were weighed on paper. Only the last was built.

| mark | set | proves |
|---|---|---|
| A backup's own | After its saves | If it is there, the fleet has all that it had then. If not, the folder begins a new series. |
| A restore has begun | Before its first cluster | If it has moved, what the fleet lacks may be on its way. |
| The restore of this index has finished | After its last | What the fleet lacks from then on, it has given up. |

A state descends from another if it is equal, if its life was restored from that very manifest, or if both are of one life and one series and it is no earlier.

A displaced state gets a new id, since a fleet cannot have two clusters of one. It lies among the retired ones, so that an earlier release keeps its pages too.

The proof errs one way. With two folders, a restore from one makes the other hold states that the fleet does descend from. So does a restore that ee228749 made, if no backup has followed it.
An index of ee228749 has no series, so for one backup an etcd that went back is told only by the positions.

At first all of a folder's backups set one mark. A model that tried to break the fix copied the folder, took the fleet back in time, and backed up to the copy first, which set the mark again.
Each backup now draws its own name. The fleet keeps 4,096, so a folder that has sat out that many backups holds its states once.
