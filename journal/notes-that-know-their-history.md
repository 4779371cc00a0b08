# Notes that know their history

**After `--accept-loss`, a fork with no checkpoint of its own could vanish, and a lost cluster could go forward into a history that had been given up.
Hosts now note every node, so any live fork comes back. Each lead says where its history parted from the journal's, and holds only for clusters that have not gone on since.
A save writes only what has changed.** It builds on [going forward](going-forward.md).

## The fork that vanished

A trainer forks a winner, the fork gets a checkpoint, it is forked again, and both ancestors are pruned. The old journal knows only the winner, whose data has been freed.
The notes had the nodes of live forks with checkpoints, and the last fork had none. So the winner was pruned again, and nothing was left.

| option | verdict |
|---|---|
| Bring back the pruned ancestor that has the checkpoint. | No. Its id and its state would match, but a prune clears its labels and its clock, and the trainer holds the fork's id. |
| Note the inputs too, and replay them. | No. They are not mirrored, and every host would have to write every command. |
| Bring back the live fork, at the nearest checkpoint on its lineage. | Chosen. That state is a point of the fork's own history, as a checkpoint of its own would be. Siblings come back equal. |

Heirs used to come back only when a cluster was pruned again. But a pruned winner can also go forward, to a checkpoint that was kept for one of its forks, and its other lines were then lost. So they now come back in both cases.

## The history that was given up

We staged it with one host, whose folder is put back as it was in the lost history. Before the fix, the cluster answered with that history's file in place of a confirmed write.
A second form had not been written down: if the cluster had been pruned in the lost history, it was pruned again, although it had gone on since.

Revisions cannot tell two histories apart, since etcd uses them again. Epochs are used again too.

| option | verdict |
|---|---|
| Have `--accept-loss` write a mark. | No. Folders that are put back from a copy pass no flag. |
| Have the first host that finds leads write a mark. | No. The host that could tell may be the one that is down. |
| Put the writer's token in every horizon, and a list of tokens in every checkpoint. | No. It is exact, but each command pays, and a recovery would have to record its token before its first input. |
| Compare the lists of processes that receipts already keep. | Chosen. A process is listed, with a random token, before it writes. So the first that the notes lack marks where the histories part. Commands pay nothing. |

That gives one revision for each lead. The owner reads when the cluster's horizon was last written, and drops a lead whose revision is earlier. [authors.h](../src/tree/authors.h) has an example.

One case stays inexact. A host that is not restarted, and that never saw a lost write, writes in both histories under one token. Until some host starts, its writes count as shared, unless the lost history had deposed it.
The lost history then has no later checkpoint of its clusters, so the worst outcome is that a cluster which was pruned there, and has since lost every copy, is pruned again in place of being `DataLoss`. That has [since been mended](notes-of-cold-clusters.md#the-host-that-never-noticed).

## The cost

The notes used to be taken whole, on the daemon's loop, at each collection. They now have every node, which is more, so they had to become a log. A process writes the whole tree once, 256 nodes at a time and off the loop.
After that it appends the clusters that have changed, and begins again once those outweigh the first frame. Protobuf's merge of maps does the folding.
