# A failed read

**A blob that cannot be read stays listed, a collection that cannot read a branch frees nothing, and a damaged pack is renamed, never deleted.**
On 2e434e9, five seconds of read errors deleted a protected fork for good. Now 26 kinds of fault are injected in turn under load, with no wrong answer and no error for a client.
It costs a second read of whatever fails, and about 5 µs to check each page that a collection moves.

## The problem

The store had one kind of failure. Any error from a read, except a shortage or a refusal, was damage, and a damaged blob was
forgotten. That made repair simple, since the next save writes whatever the store lacks. But the collector marks by reading
branches, and a forgotten branch names nothing. So it took every page below an unreadable manifest for garbage, and unlinked packs
in which every byte was sound. The tests had flipped bits and deleted files, which are lasting, and had never made a failure pass.

Reading the code for more of the kind found these. The first three have a test that fails on 2e434e9.

| where | what one error did |
|---|---|
| A pack's table, at start-up | The pack was listed as empty, so the first collection deleted it. |
| `stat` of a pack, at start-up | Its size was taken for 0, so all its blobs were past its end. |
| `stat` in a `coppice up` that then fails | It took `etcd/` for something that it had just made, and removed it. |
| Rewriting a pack | Frames were copied unchecked, and the original was deleted. One misread became lasting. |
| A pack that a listing missed | Its number was used again, and `rename` replaced it. |
| The host's note of etcd's revision | It was read as 0, which turns off the check for a rolled-back etcd. |
| The environment cache | An entry was removed before its replacement had been written. |

## When is a failure damage?

| option | why not |
|---|---|
| An error is never damage | A bad sector gives EIO for ever. It would never be repaired, and collection would stop for good. |
| Damage after a few tries | An outage outlasts any few tries. Sleeping between them also holds up each of the thousands of reads in one save. |
| Damage after 10 s | A mount that is away for a minute would make the whole store damaged. Repair would then drop running clusters in order to replay them from checkpoints that cannot be read either. |
| **Damage after 10 s, if the disk reads other packs meanwhile** | Chosen. A failure of everything says nothing about any one file. |

We built only the last. The verdict starts a repair, and nothing more: the pack is still read again every 10 s, and a client is told
UNAVAILABLE for as long as the error lasts. Only wrong or missing bytes are DATA_LOSS, and even that is taken back if they return.

A machine that needs a page in doubt waits, as it would for a slow disk. Dropping its cluster, as before, gives up what is in
RAM just when the checkpoint that could rebuild it is unreadable. The wait ends after 20 s, because it holds one of the few sockets that pages come through.

## Collecting around damage

Nobody knows what a damaged branch names. Freeing nothing until it is repaired is safe, but one lost cluster would then fill the disk and
stop all the others. Freeing all that is unmarked is what lost the fork.

The branch can only name blobs that the store held when the damage was found. So those are pinned, with one bit in the catalog, and what comes
later is collected as usual. The cost is at most the store's size at that moment, until the branch is replaced or its cluster is pruned.

We first overlooked that a repaired cluster's old checkpoint stays in the journal as retained history, which for a paused cluster is for ever. The pins
would have stayed too, with nothing left for `coppice check` to report. So a repair that ends with no problem now writes the damage off.

A damaged pack is renamed in place. A folder for them would have to be made on a disk that may be full, and 2e434e9 ignores the new extension.

## What it costs

`bench/pages/paging.cc`, 512 MiB of noise, two alternated runs at a load of about 70. The later build has other changes too, such as charging pages to clusters.

| | 2e434e9 | now |
|---|---|---|
| a fault on a random page, µs | 28, 28 | 34, 33 |
| collect, ms | 42, 25 | 44, 36 |
| open the store, ms | 37, 26 | 47, 33 |
| read and check a page, µs | 4.6, 4.4 | 5.1, 4.6 |

## The test

`tests/failing_disk.cc` is preloaded, so it needs no hook in the program. The test's first run against 2e434e9 failed for the wrong reason:
it waited for a listing, and that commit lists its folder only at start-up. With those faults left out, it failed with a protected cluster's DATA_LOSS.

## Two attempts were too few

The test of failing file operations once counted a sound pack as damaged, in an order where wrong bytes came straight after failed opens. We lost that run's log, but found a way for it to happen: a pack's table takes two reads,
so wrong bytes in every third read spoil both the first attempt and the retry. A check of the store under that fault condemned 39 packs. With a third attempt it condemns none.
