"""`coppice job`: a fleet that lasts as long as one step of a Slurm job (docs/slurm.md).

Every task of the step runs this program. With three tasks on three nodes:

1. Each writes its address and some free ports into the step's folder on the shared disk.
2. Task 0, the leader, reads them all, and writes the fleet's credentials and addresses there.
3. Each runs a host and a member of etcd on its own disk, and starts them again if they end.
4. The leader restores what the last job saved, runs the command, and saves the protected clusters.
5. The leader removes the step's folder, at which the others stop.
"""
