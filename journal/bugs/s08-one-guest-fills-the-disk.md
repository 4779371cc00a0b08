# One guest filled the disk, and its neighbours could not be forked, exported or given files

**A heavy cluster that has spilled stalls while the disk still has room for all that the heavy ones hold in RAM, and some more.
The rest is as much as they have spilled, up to a quarter of the memory budget.
The checkpoints of guests that each stay within their share of memory can still fill a disk together.**

## How it showed

Root in one guest wrote noise until it stalled. By then the disk was full, and its neighbour was refused a fork, an export and an upload, until the hog was pruned.

## The cause

Memory had shares, and the disk had one reserve for all writers. A refused spill also made the budget refuse every fork.

## The fix

The daemon tells the engine twice a second how much the store may write, and `Budget::IsOverDiskShare` stalls the cluster. Refusing its spills would have left its pages in RAM,
at its neighbours' cost, and its checkpoints would have needed a rule of their own. Replays are exempt, since they only rebuild what the cluster had.

At first each cluster was measured by itself, so six hogs each counted on the same room, and filled the disk between them. A developer found that by reading. The reclaimer now sums the heavy ones.

## The test

`tests/test_isolation.py`: `test_a_hog_stalls_while_the_disk_has_room_for_its_neighbour`. The older test of a neighbour's connections now also runs with this rule off, so that it still meets a refused spill.
`test_many_hogs_stall_while_the_disk_has_room_for_their_neighbour` fails without the sums.

## What is left

A checkpoint of a cluster that is not heavy may take the last of the disk, and a neighbour's upload is then refused. Holding room back from checkpoints would only lengthen
recoveries and fill etcd instead, so this needs a quota for each cluster. `test_checkpoints_of_guests_within_their_shares_leave_room_for_a_neighbour` shows it, and is expected to fail.

No quota has been built. Two smaller changes were weighed, by argument. Checkpoints already leave 64 MiB for inputs, and a wider margin only moves the size of upload that is refused: with 500 MiB free and no neighbour's checkpoint at all, one of 200 MiB was.
A rule that a checkpoint may take only half of the room would refuse some that fit, and small ones would still fill the disk.

## What it costs

A large cluster can no longer use the last of the disk, even if it has no neighbour. It stalls until there is room, and its status says why. On a disk that something else has nearly filled,
a heavy cluster that was once spilled stalls although RAM is free. `engine.ReadStatus` gains a field.

Found by the review of commit 3105860 that covered what the documents already admitted.
