# Making the digest on each result cheap

**Tree nodes are hashed sixteen at a time, and a digest is a task in the scheduler that runs guests. The hashes are the same.
An idle 48-way fork is usable in 0.68 of the time of 207145a at the median, and 0.51 at p99. One command takes 0.63.
The goals were 0.45 and 0.5, so they are missed. The p99 is under 200 ms again.**

## The problem

[Each result waits for a digest](bugs/new-replays-that-are-not-checked.md), which doubled the time until a fork is usable. A profile of forks of 24 on 8 cores
put a result's wait at 1.6 ms for the cut, 33 ms in the queue for four threads, 14 ms in which those threads had lost their CPUs to guests, and 8.4 ms of hashing.

## What each change gains

`bench/forks.py idle --forks 150 --hosts 1 --threads 16`, on 16 cores of an otherwise idle AMD EPYC. Three runs of each by turns, in ms. The last three rows differ only in their engine.

| | *usable* p50 | *usable* p99 | one command, p50 | *ready* p50 | *ready* p99 |
|---|---|---|---|---|---|
| 207145a | 175, 160, 165 | 338, 319, 288 | 19.0, 16.7, 17.6 | 6.8, 5.9, 6.1 | 11.7, 9.7, 11.4 |
| 6418062, just before these changes | 189, 181, 184 | 338, 336, 357 | 20.1, 18.9, 18.0 | 7.6, 6.9, 6.6 | 11.7, 12.0, 11.1 |
| sixteen lanes | 148, 139, 149 | 229, 219, 245 | 14.5, 13.4, 14.5 | 7.4, 6.7, 7.5 | 11.7, 10.9, 12.1 |
| and in the scheduler | 114, 102, 113 | 164, 152, 175 | 11.3, 10.7, 11.1 | 7.2, 6.9, 6.9 | 11.2, 12.7, 13.5 |

Peak resident memory fell from 3.2 GiB to 2.9. The fixes between the first two rows, among them three members of etcd, cost about a tenth.
The scheduler was not measured without the lanes, nor was either in a write storm or in training.

A second set of runs by turns had the finished release, with its new guest agent. *Ready* and a prune (4.7 to 6.0 ms, now 6.3 to 7.7) were slower in every pair, as three members of etcd would make them.

| | *usable* p50 | *usable* p99 | one command, p50 | *ready* p50 | *ready* p99 |
|---|---|---|---|---|---|
| 207145a | 182, 169, 163 | 410, 361, 300 | 19.9, 17.7, 17.1 | 7.0, 6.1, 5.5 | 14.6, 11.3, 10.0 |
| 5413700 | 126, 116, 115 | 190, 159, 153 | 12.4, 11.6, 10.6 | 7.6, 7.1, 6.1 | 15.2, 14.8, 12.7 |

## Sixteen lanes

One SHA-256 is a chain of dependent rounds. `sha256_lanes.cc` runs sixteen in the lanes of AVX-512, two interleaved with the SHA extensions, or one in OpenSSL, by what the processor has.
On a busy Xeon, a page that was in no cache took 1.9 to 2.6 µs, 3.8 µs and 4.1 to 4.3 µs. Interleaving was expected to gain more than that tenth, and may on other processors.

Sixteen blocks take about 1,700 vector operations, and a page has 65 blocks. At two operations a cycle and 3 GHz that is 1.15 µs a page. Cached pages took 1.6 to 2.0 µs there.

`merkle.cc` gathers up to 256 unhashed nodes under one `Pool::Access`, and hashes them level by level, with no copies or reference counts. It then starts again from the root,
so a slice keeps no state and can be the last before any pause. Checkpoints and loans use the same code.

## In the scheduler

An earlier trial hashed in place, on the thread that ended the command, and sent the digest with that event. It gave about the same gain on 8 cores.
But the cluster stood still meanwhile, so a fork could wait 25 ms behind it. It needed the old path too, for large writes, and did not cover `advance`.

`DigestTask` keeps the held cut, which was never the cost, and replaces only the four threads. It ranks as a request for its first 64 slices, and as a command after that.
It gives up its slot after any slice if a request waits, and free slots share its trees. The daemon did not change, so advances and transfers have it too.

## What is left

With no digest at all, 3105860 had a median of 69 to 87 ms and a p99 of 101 to 120. So the digest still costs up to 30 ms, and the goal needs cheaper first commands as well.
One request for both the cut and the digest would save about 2 ms a result. One machine's memory is still hashed by one thread at a time.

## Machines that did not run

Hashes were remembered, so an idle machine was never hashed again. But each result still took a cut of the whole cluster, which copies every member's registers and 2.5 KiB of counters, and checks 4,096 links among 64 machines.
It then queued ten pieces of work for each machine, and woke other threads to find them done. A [`PendingDigest`](../src/cluster/pending_digest.h) now takes the hash of each tree that knows it, and copies only the rest.

`bench/many_machines.py` gives `true` to one machine 1,000 times. These are the engine's CPU milliseconds for each command, in the testing build, three runs of each by turns, on four cores of a machine with a load of about 70. Every run ended in the same digest as the old build's.

| machines | before | after |
|---|---|---|
| 5 | 3.90, 3.38, 4.98 | 4.44, 4.56, 3.86 |
| 64, of which 5 are on | 4.28, 5.26, 5.32 | 4.78, 4.28, 3.99 |
| 64, all on | 6.11, 5.95, 5.79 | 4.97, 4.64, 4.26 |

Only the last row's gain, of about a fifth, is larger than the noise. The first row is worse in two pairs of three, though the change only takes work away, and it was not measured on a quiet machine.
In a profile of the second row, the cut and the queue's own functions were 2.8% of the engine's time, and their mutexes up to 2% more. The same work is now 0.2%.

What still grows with the number of machines is under 2% among 64: the search for the next member with work, and the fingerprint of every member's registers, which each event carries.
The digest itself reads two remembered hashes for each machine, and its stored definition needs those.
