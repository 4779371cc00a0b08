# A backup destroyed what it was keeping

**A scheduled `coppice backup` deleted the last copies of clusters in four ways, and exited with 0.
It now lets go of a state only if the fleet descends from it, or its operator asks for that loss (L02 of ee228749's list).**

**Who found it.** A model that tested backups found three of the ways, and one that tested the operator's tools the fourth.

| how it showed | the cause |
|---|---|
| `--prune` after an interrupted restore deleted 29 to 35 clusters of 40. | Whatever the fleet lacked was taken to have been given up. |
| `--prune` deleted 33 to 37 of 40 when the fleet was emptied while it ran. | Only the first listing was guarded. |
| After Monday's copy was restored, a plain backup replaced Tuesday's state. | States were compared by id. |
| With one pack away, a plain backup deleted 30 MiB of a retired cluster's other packs. | The collector takes a missing branch to be on another host. |

**The fix.** [next_index.h](../../src/cli/backup/next_index.h) is now the one place that decides, and [what a backup may delete](../what-a-backup-may-delete.md) gives its design.
A folder is collected only while every cluster of its index is whole.

Reading found three more of the kind, which the same rule ends. A fleet whose own folder was put back from an old copy replaced newer states.
A partial backup advised unprotecting a lost cluster, whose last copy the next `--prune` then deleted. And a cluster whose save said `NotFound` was left out, though the fleet still listed it.

**What it costs.** One more listing and one write to etcd for each backup, and two to four writes for a restore. Held clusters take room until they are dropped.

**What remains.** A cluster that is pruned by mistake, while another stays protected, is deleted by the next `--prune`. That is what the option asks for.

**The tests.** `test_backup_keeping.py`.
