# Nodes that come and go

Scaling out, replacing a node and losing a zone could not be written as tasks. All machines were alike and on, and a dead one came back at a `power-cycle`.
A cluster's list of machines is still fixed. But a machine can start off, be reimaged or be destroyed, and has its own size and zone.

## Adding a machine

An input that adds a member would change the list that every record, task id and link fault is indexed by, and the other machines would not know its name.
A machine that is declared and off needs no new input, since `reboot` starts it.

## The first disk

| where to keep it | judgement |
|---|---|
| In the host's image cache | An export, or a cluster that outlives the cache, could not be reimaged. |
| At the end of each machine's disk, like its kernel | Each export would have it once for each machine. |
| **One more file of the cut** | A fork takes one more reference. The store shares its pages with the machines' disks. |

It is the image, and not the disk after the set-up. That one would bring back the old node's keys and membership, which is the opposite of a new node.

The first version left this tree out of the engine's lists of trees. A test's closing `check` found it: "a node of level 1 counts 3 references, but has 2".

## Destroying

`reboot` of a destroyed machine is refused, so that a script learns of its mistake. An episode turns the refusal into an observation, since a model's action must not raise.

## Zones

A link's delay was a fault, so `heal` removed it, and it halved the receiver's queue. The latency between zones is now a separate field of the receiving port.
A parallel replay switches frames with only the receiver's port at hand, so that port holds the set of senders in other zones.

## 64 machines

Sets of members were 32 bits wide, in the engine and in the journalled `SetLinks`. Protobuf encodes `uint64` as it does `uint32`, so stored inputs still parse.
A fingerprint hashed a port's whole array of counters, so versions 2 to 5 hash only its first 16.

RISC-V's kernel takes 1,024 bytes of arguments, which is 16 long names. A larger cluster's names go in a second cpio archive at the end of the initramfs. Smaller clusters boot as before.

## Further disks

Their pages follow the boot files in the machine's one disk tree. A tree for each would have had to be known to spilling, prefetching, digests and traces, which all count two trees for a machine.
Their registers are a file of their own, which a machine without them lacks. So such a machine's saved form and fingerprint did not change.

Every device served a request within the instruction that announced it. The cheap way to slow a disk was a long stall of the CPU, but that freezes the whole machine, and its agent too.
So a slow disk has a due time, which the board's loop treats as it does its limit. A due time for each request would be 256 numbers for each disk. One for a batch is two numbers, and costs up to a second delay.

### A disk that fills

virtio has no error for a full disk, so at first there was no such fault. But a real thin volume under QEMU has none either: its guest gets I/O errors while `df` shows free space. `fill` does that.

| what takes up room | what became of it |
|---|---|
| Each page that is not a hole in the tree | Never tried. A page of zeros is a hole in an imported copy and may not be in its parent, so siblings would differ. |
| Each page that has been written, by a bitmap | Not built. It is the most faithful, since `dd if=/dev/zero` would fill the disk. But the bitmap is up to 32 MiB of new state, and the disk's tree would have to grow for it. |
| Each page whose bytes are not all zero | Chosen. It follows from bytes that are already in the digest, so the only new state is the room that is left. |

With that rule alone, a user who tried a full disk with `dd if=/dev/zero` would have seen it succeed. So a write needs room for every empty page that it covers, and only then is charged for those that it left with data.

The room is kept in four bytes that had padded the disk's name, where zero means no limit. So no cluster's saved form changed, not even that of one with further disks.
A disk with no limit counts nothing. One with a limit walks the written range of its tree twice for each write, and skips holes.
