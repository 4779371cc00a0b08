# Three hundred thousand cold clusters

**Clusters went cold at about 110 a second, because a host unloaded 256 every five seconds and did all else one cluster at a time.
Checkpoints and unloading now run sixteen at a time, and freezes share more. On four cores that gives 230 to 260 a second, and the CPU is now the limit.
Beside 300,000 cold clusters a daemon has 136 MiB and restarts in 0.7 s. A million were not reached, and a list of all does not scale.**

## The pace

Each row is one run of `bench/kept_clusters.py` on the testing build, with `unload_after=5` and a folder as the store. Three hosts, three members of etcd and the client shared four cores, which other work also used: the load was 40 to 90 on 32 cores.
The pace counts from the first fork. The first row is so short that it leaves out the 7 s before any cluster was due.

| build | clusters | all are cold after | a second |
|---|---|---|---|
| Before | 3,000 | 35 s | about 110 |
| Sixteen checkpoints and unloadings at a time, and no rest between full rounds | 15,000 | 67 s | 220 |
| Also freezes of 256 in place of 32, with their logs read together | 15,000 | 57 s | 260 |
| The same | 300,000 | 1,308 s | 230 |

The earlier figure of 5,000 in 225 s was taken under a heavier load, so most of the difference from it is not a gain. The old design could not pass 51 a second for each host on any machine.
Checkpoints and unloading were not timed apart. In the long run the pace of a minute was between 140 and 320 a second, with no trend, and a test ran on the same cores for two of those minutes.

A cluster now costs about 13 ms of CPU time, half of it in the three members of etcd, for some 12 puts and 5 requests. The daemon's profile is flat. So a million would take 70 minutes here.
The next step is for a batch to share its reads of horizons and digests, and for siblings that have not run to share one checkpoint.

With fewer than 32 clusters due, checkpoints and unloading go one at a time as before, so small fleets do not change.

## Beside 300,000

| | none kept | 300,000 cold | goal, beside a million |
|---|---|---|---|
| *ready* in ms: median, p99, slowest | 6.3, 24, 24 (n = 99) | 6.4, 36, 913 (n = 379) | slowest 25: missed |
| the same after a restart | | 6.9, 55, 130 (n = 183) | |
| the largest daemon, MiB | 69 | 136 | 400 |
| a killed host is up and has run a command, s | | 0.7 | 3 |
| a list by label, median, ms | 2.3 | 5.2 | |
| a thaw and a first command, median, ms | | 36 | |

We did not find the cause of the 913 ms. The cores were shared, and the empty fleet had a command of 196 ms, so this run cannot settle the tail.
etcd's database had 483 MiB, or 1.7 kB for each cluster, and the store's notes had 290 bytes for each.

**What this leaves out.** The clusters are paused forks of one base that never ran, with two labels each. So they share one object and have no inputs, and no page was written for any of them.
Real winners each have megabytes to hash, copy and upload, and that would set their pace. No more than about 20,000 were warm at once. The store was a local folder, and the hosts had no network between them.

## What still holds the whole cold set

| | seconds | of the loop | the daemon's peak, MiB |
|---|---|---|---|
| `check` | 5.3 | 0.08 | 223 |
| a list of all | 7.3 | 1.24 | 567 |

- The collector and the hosts' notes read only the mirror.
- `check` reads cold records in pages, off the loop, and keeps their ids.
- A list without labels is one reply. It is built off the loop, and we suspect that the loop's time goes to encoding and freeing it. A backup's plan and the command line's search for the start of an id both make that list. No backup was run at this size.
- At a million that list would take some 24 s, and etcd keeps a revision for 10 to 20 s. So we expect it to fail. It needs pages, and a way to stay exact across a compaction.
