# An import can have the engine killed, take 3 GiB, or fill the disk until etcd dies

**An import's counters, the memory that it would hold and the room that it takes are each checked before they are used.**

## How it showed, and why

1. An export with a `console_offset` of 2^63 loaded. Each read of its console then had the daemon kill the engine for an unfit reply, 102 times for one call.
   With `commands_started` at 2^64 - 1, the next command had number 0 and never started.
2. Three sparse files of 1 GiB took a daemon with a budget of 1 GiB to 3,112 MiB, since a file that is not whole pages was read before the total was checked.
3. An upload wrote until `ENOSPC`. Only the store knew of the reserve that is left for etcd, which died.

## Fix

1. A cut with either counter above 2^62 is damaged. No real cluster can count that far.
2. The sizes of such files are added up first. An import may hold a quarter of the budget, and those that hold over 4 MiB run one at a time.
3. Uploads leave the [same reserve](../../src/store/disk_reserve.h) as the store. They check it before each chunk, and take turns, so that each sees the others' writes.

## Test

The first three cases of [test_transfer_limits.py](../../tests/test_transfer_limits.py), which fail on 3105860.

## Cost

A `statfs` for each chunk, and a host's uploads write one at a time. An export with much queued input needs a host whose budget is four times that.
A reply that gets the engine killed for some other reason still blames no cluster.

Found by the review of commit 3105860 that covered security, and the one that covered what the documents already admitted, and the one that covered the storage path.
