# A quick trainer outran a backup

**Beside a trainer that protects each winner and prunes the last, many times a second, a backup was often partial and exited with 1 (K12 of ee228749's list).**

**Who found it.** A model that checked backups before their release.

**The cause.** A winner had to live from the listing until its checkpoint was written and recorded. The trainer pruned it sooner.

**The fix.** It need only live until it is cut. A save cuts at once if the cluster has plainly run since its checkpoint, and a prune after the cut no longer fails it. A backup also lists the fleet up to 64 times, not 16.

| partial backups, of 15 | before | after |
|---|---|---|
| one trainer, at 44 to 75 generations a second | 4 | 0 |
| three, at 94 to 165 in all | 11 | 0 |

Each ran once, on one host of the testing build, on a machine of 32 cores with a load of 70. We did not measure the three changes apart.

**What it costs.** A checkpoint may be written for a cluster that has just been pruned.

**What remains.** It is still a race, which every trainer must lose in the same listing. Enough such trainers would make a backup partial. It then says so, and deletes nothing.

**The test.** `test_backup.py: a_backup_that_races_a_trainer_has_one_of_its_winners`.
