# Backups

**Decision:** a backup is a store and an index in the client's folder. The client drives the copy in both directions, blob by blob, and nothing in the folder is deleted unasked.
It runs at 440 to 650 MB/s, and a restore at 360 to 530. That is a fifth of our disk's speed, **against a goal of half**.

## What a backup is

| option | verdict |
|---|---|
| An export of each cluster | Siblings would share nothing, and a second backup would write it all again. |
| A snapshot of etcd, and every host's store | It restores only into the same hosts, has three copies of everything, and needs the fleet to hold still. |
| Checkpoints with the lineage and its inputs | It would keep parents and history. But a restore would depend on replays, and could not be checked by reading alone. |
| **One checkpoint of each cluster, in a store** | Sharing, checksums, repair and collection exist already. Clusters come back as roots. |

The calls are unary and hold no state but a lease of a minute on their roots. So the client's usual retries carry a copy over the loss of a host. Whatever else goes wrong shows as a root that is not whole, and the cluster is saved and copied again, which costs only what is missing.
The same copy (`store/copier.h`) replaced the serial one between local stores. An export takes its checkpoint by the same code, and now names it in each chunk, so that it can resume.

## What we got wrong

- **A backup mirrored the fleet.** We had guarded against an empty fleet and a foreign one. A review staged two more losses, both with exit code 0. Beside a trainer that replaced its winner many times a second, 20 of 40 backups were empty, and had collected the one before.
  And a scheduled backup after an interrupted restore dropped 68 of 70 clusters. Guards could not cover the kind, so clusters are now retired and not deleted, and a race that is lost makes the backup partial.
- **Restored clusters were loaded**, as young ones are after a restart. Forty did not fit in 256 MiB even when paused. Those whose clocks stand still now stay on disk, and need no room.
- **A client passes over a host that takes 200 ms to connect.** On a busy machine a backup then read every page by way of another host, and a restore could scatter one cluster over several. Both now wait for the connection.

An id may come back in the fleet that had it, with another future. Hosts remember cuts by id, position and epoch, so a restored cluster's epoch starts above etcd's revision.

A later backup reads the whole folder first. Without that it would trust a damaged page, and report success for ever. It costs 0.8 s for each GB.

## Speed

    build/bin/python bench/backup.py --environment minimal --group 32 --mib 30

Three runs at 4ca3ca2, with one host and the client on 32 quiet AMD EPYC cores and one disk, and with caches dropped. The digests were equal. About five sixths of the 1.2 GB is noise.

| | seconds | MB/s | CPU seconds: client, host |
|---|---|---|---|
| the disk: eight writers that sync; eight readers | | 2,713 to 2,974; 2,467 to 2,512 | |
| a first backup, of clusters that were protected a moment ago | 3.9, 4.0, 4.4 | 264 to 302 | 8, 13 |
| a first backup, of clusters that have checkpoints | 1.8, 1.9, 2.0 | 579 to 640 | 8, 4.7 |
| again, unchanged | 0.9, 1.0, 0.9 | | 2.9, 0.1 |
| again, after a command in each (7 MB) | 1.3, 1.4, 1.3 | | 3.3, 1 |
| a restore, with its check | 2.3, 2.3, 2.3 | 505 to 526 | 7.7, 8.7 |

Checking a page means decompressing and hashing it, which is the 2.9 s of the unchanged run. Half of this disk would take 15 cores at today's cost, and the copy keeps only 7 busy.
We did not find out why. We suspect the one thread that polls gRPC's sockets in each process, which also [held up the stand-ins](the-control-plane.md#three-hundred-hosts-requests). Over a link of 112 MB/s none of this would show.

Noise flatters these figures, since the cost is by the page and real pages compress. Sixteen Swarms (778 MB, nearly half noise) ran at 133 and 101 MB/s on eight cores of a machine with a load of 60. That was the first version,
in which both ends checked each page: zstd had 20% of the CPU time and libcrypto 18%. The sender now reads runs of pages unchecked, and there are four connections. We did not measure those two changes apart, or Swarms again.

### The poller was not the cause

Each of these ran once, on 32 cores, with 863 MB.

| | backup, MB/s | restore |
|---|---|---|
| as it was | 496 | 167, which we cannot explain |
| 64 of jemalloc's arenas, not 4 | 462 | 389 |
| 8 polling threads and 16 connections, not 2 and 4 | 425 | 345 |
| all of those, and 32 copying threads | 511 | 343 |

A profile over time showed serial steps on both sides of the copy: loading the tables, finding each cluster whole, and marking for the collection. Those now use all the threads.
Pages are expanded into one buffer and hashed sixteen at a time, and a scrub reads half a megabyte at once, not each page. Hosts' scrubs share that.

**It gained little or nothing.** Three runs of 0.9 to 1.1 GB, on another such machine, gave 436, 649 and 561 MB/s, and restores of 364, 448 and 407. The client's CPU time for an unchanged backup was 2.5 to 2.8 s. We did not alternate the two builds.
What remains is spread out: the kernel has 35% of the client's time, the C library 14%, zstd 13%, TLS 8% and the allocator 6%. By our count, each page is copied about ten times between the two disks.
Half the disk's speed would need packs to travel whole, outside gRPC.

| also tried | |
|---|---|
| Batches of 512 or 256 blobs, not 2,048, to stay in the CPU's caches | Page faults halved, but the client's time in the kernel rose from 1.9 s to 2.9 and 4.3. Each batch is a pack, and each pack cost about 4 ms. |
| Huge pages for the heap | A seventh of the faults, and the same CPU time. |
| No collection after a first backup, which has no garbage | The collection also joins small packs. The next backup did that instead, and so wrote more than was new. A test caught it. |
