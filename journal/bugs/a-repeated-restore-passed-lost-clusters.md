# A repeated restore passed lost clusters

**After a host lost its store, a second `restore` said that the fleet had the clusters already, and sent nothing. They were `DataLoss`.
It now sends them again, or says which to prune.**

**Found by** a model that tested the operator's tools.

**Cause.** A cluster counted as restored by its record alone.

**Fix.** `PlanRestore` asks whether any host has each one's latest checkpoint. If none has, and it is the backup's, the cluster is restored again, which leaves its record alone and puts its pages back.
If it is a later one, the backup cannot mend it, and to replace it unasked would drop a state that a host which is down may have. So the restore is refused.

**Cost.** A question to the other hosts, in a restore that is run again.

**Test.** `test_backup_corners.py: passes_no_lost_cluster`.
