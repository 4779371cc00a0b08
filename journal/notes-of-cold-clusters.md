# Notes of cold clusters

**After `--accept-loss`, a cluster that had changed and gone cold in the lost time was `DataLoss`, and a cold one that had been pruned was listed again.
The object store now has a note of each freeze and each prune, which a host adds to its own notes only if etcd has gone back.
Notes also say what each host last signed, which ends the case in which a lost cluster was pruned.** It builds on [notes that know their history](notes-that-know-their-history.md).

## The whole kind

One case had been staged. Listing what the old journal can say of a cluster, against what the lost history did, gave more.

| the old journal | the lost history | before |
|---|---|---|
| It is in the mirror. | It changed, and went cold. | `DataLoss`. |
| It is cold. | It thawed, changed and went cold again, so its old objects were deleted. | `DataLoss`. |
| It is cold. | It was pruned. | Listed, as `DataLoss`. |
| It is in the mirror. | It was pruned, while any other cluster was cold. | The same, since the notes could not tell. |
| It is pruned in one of those ways. | Its later fork went cold. | That fork was gone. |
| The fleet has no store. | It was given one. | A second folder was drawn, and the first was never found. |
| An object has one generation. | That was deleted, and another written. | Only the first was looked for. |

## Where the notes go

None of these was timed.

| option | verdict |
|---|---|
| In each host's file, with the rest. | No. A host would read a million notes at each start, which is what going cold is meant to end. |
| Freeze and delete nothing while a member is down. | No. It does not cover a member that had caught up in part, and disks would fill meanwhile. |
| One object for each cluster, deleted at its prune. | No. Its absence would have to mean "pruned", but a store that has lost it says the same. It also costs a request for each cluster, and finds no later fork. |
| One object for each batch, held by the batch's clusters. | No. It is collected for nothing, but it goes on naming a pruned cluster for as long as a sibling lives. |
| A log of batches, named by revision. | Chosen. A host lists it only when its own notes have a later change to the cold clusters than the journal has, and reads only the lost part. |

The price is that nothing deletes a note. No host can know how old a disk may come back. A cluster's note is about 300 bytes, beside the megabytes of its pages.

The host thaws the clusters that the lost notes name, and from there the existing comparison, suspects and heirs do all the work. We had first meant to look lazily, when a recovery fails.
But a pruned cluster would then be listed until someone used it, and the base of a lost object has no recorded use, so it could be deleted meanwhile.

**A thaw looked like new history.** A lead is dropped if the cluster's horizon was written after the histories parted, and a thaw writes it again. A node now keeps the position and revision at which it went cold.

## The host that never noticed

A process that saw no lost write goes on under one token in both histories. Its later writes counted as shared, because the notes' list of authors was read only when a host started, and so had to allow for any later write.
Each save that has a change now reads every host's last signed revision too. That is one small read of etcd for each collection, which grows with the number of hosts. We have not measured it on a large fleet.

## What was tried

The unit tests cover the merge and the host that never noticed. The latter was not staged on a fleet. `test_accepted_loss_cold.py` stages all rows but the fourth and the last, on one host, and its first case passed once on three.
A model that wrote none of this ran six random histories of forks, prunes, labels and thaws on one host, and all held. The fourth row has only a unit test, and the last has none.

Our first test expected a cluster to go forward although it retained a minute of its past. Its old checkpoint had gone cold with it, so it rightly came back as the member knew it.
The mended test then failed once in fifteen runs for a like reason, which the store's notes showed. A cluster went cold in the second before the collector dropped its earlier checkpoint, and took both along. The test now collects before it protects.

## What is left

- A checkpoint that has just been replaced can go cold with its cluster, and then takes room until that is thawed. With the default of 15 minutes' rest, the window is the second after a checkpoint that unloading itself takes.
- A damaged note stops a host from following any lead until an operator deletes it.
- A store that has lost some of the needed notes, but not all, makes a cold cluster look pruned. It is pruned only if its data is gone too.
- A full store takes no note of a prune, since it must be able to empty.
- If the store was added in the lost time, a host with older notes can still draw a second folder first.
- The objects of the lost history have no records, and so are never deleted.
