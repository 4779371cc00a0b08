# A repeated restore passed lost clusters

**After a host lost its store, a second `restore` said that the fleet had the clusters already, and sent nothing. They were `DataLoss`.
It now sends them again, or says which to prune.**

**Found by** a model that tested the operator's tools.

**Cause.** A cluster counted as restored by its record alone.

**Fix.** `PlanRestore` asks whether the hosts have all that each one's replay needs. If not, and its checkpoint is the backup's, the cluster is restored again, which leaves its record alone and puts its pages back.
If a later checkpoint or a large input is lost, the backup cannot mend it, and the restore is refused. The first fix overlooked the inputs, as a model that tested it found.

**Cost.** Two reads of etcd and a search of the store for each cluster, in a restore that is run again.

**Test.** `test_backup_corners.py: passes_no_lost_cluster`.
