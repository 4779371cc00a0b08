# The slowest forks

A 48-way fork was ready in 6 ms at the median, and in 18 to 36 at p99. We did not know why, and we had a
list of suspects, all in etcd: its compaction every ten seconds, its commits to disk every 100 ms, Go's
garbage collector, and our own collector's deletions. We nearly began by tuning those.

Instead we had the client, the daemon and the engine each print the time at a dozen points of a fork, and read
the slowest requests one by one. The figures here are from hosts of 8 cores, one run each, in milliseconds.
[docs/performance.md](../docs/performance.md) has the repeated runs.

## On an idle host: the parent was waiting for its own memory

| since the client asked | seats found | cut taken | etcd has answered | the client has its group |
|---|---|---|---|---|
| a median fork | 0.7 | 1.4 | 4.1 | 5.7 |
| the slowest five of 400 | 0.7 to 0.9 | 19 to 33 | 23 to 37 | 24 to 38 |

etcd took its usual 3 ms in all five. The time went in waiting for the cut, which needs every member to finish its
step. A second trace counted what those steps did: the slowest fork waited for four of them, which fetched 183
pages from the store, one by one, at about 0.1 ms each.

A cluster that has just been created holds no pages. That makes creating it quick, and we had thought that the cost
was paid in the first second or two. But a guest goes on finding cold pages for as long as we watched, in bursts:
one of the five was the 208th fork. We suppose that these are Go programs scanning their heaps. A command waited for
the same steps, so its p99 was 96 ms.

We saw three ways out.

- **Break a step off when a member waits for a page.** Others may have finished that step already, and a cut needs them
  all at one instant. They cannot go back.
- **Read further ahead at each fault.** [It had not helped between hosts](fetch-or-replay.md): the pages are scattered.
- **Fetch it all beforehand.** The memory of `swarm` is 210,000 distinct pages, or 820 MiB, once a host.

We took the third. `create` now fills the pool before it answers, in batches on six threads, unless a quarter of the
budget is in use already. The first `create` on a new host takes 1.5 to 4 s in all. After it, 400 forks fetched 6 pages.

Our first version gave each member a thread. Members share much, so they fetched the same pages at the same time: 340,000
in all. Walking each tree by levels, so that branches come in batches too, put the threads in step and made it 540,000.
Now one walk covers all the trees, and the threads share its batches.

One more thing was in the way. Live siblings began to build their machines and run as soon as the fork was recorded, which is
just when the reply needs a CPU. Any other live cluster rests 25 ms between batches, and now a new one begins with that rest,
unless a command comes first. We did not time this apart from the rest.

| idle, 400 forks | ready p50 | p99 | max | a command, p99 | usable, max |
|---|---|---|---|---|---|
| before | 5.7 | 25.1 | 37.9 | 96 | 860 |
| with all that is on this page | 5.7 | 10.2 | 11.5 | 24 | 264 |

Warming was not enough for the very first group on a new host, which was still usable only after 790 and 860 ms. Those virtual
machines had never touched that memory, and the kernel's clearing of pages led the profile. The last row is from one that had.

## On a full host: everyone waited for a CPU

A fork passes through about fifteen threads, in four processes. With 40 other swarms keeping all 8 cores busy, any of those
wakeups could wait for the end of a guest thread's slice. We changed the kernel's view of running processes from outside, and timed
250 forks each way.

| | ready p50 | p90 | p99 | max |
|---|---|---|---|---|
| as it was: guests ask for long slices | 12.5 | 20.1 | 26.9 | 30 |
| the shortest slices for the daemon and etcd | 12.3 | 18.1 | 24.7 | 26 |
| guests on 7 threads, leaving a core free | 11.1, 11.3 | 17.6, 17.5 | 23.0, 28.1 | 28, 38 |
| etcd commits each second, collects less, and compacts in smaller batches | 11.0 | 17.2 | 24.6 | 27 |
| the daemon and etcd at nice −15 | 9.6 | 15.9 | 21.9 | 26 |
| the daemon in real time | 9.3 | 15.6 | 21.6 | 30 |
| the daemon and etcd in real time | 7.8 | 10.1 | 16.8 | 101 |
| guests at `SCHED_IDLE` | 8.8 | 13.9 | 18.9 | 19 |
| **nice −15, and etcd's whole session too** | 8.3 | 13.3 | 16.7 | 20 |
| that, and the changes to etcd | 8.7 | 13.0 | 17.7 | 19 |

We had the most hope for the free core, since it needs no privilege, and planned to lend one only while a fork was under way. It did
nothing, even when lent for good. Nice did little for etcd until we saw that it has a session of its own, and that this kernel shares the
CPUs among sessions first. Real time had the best median, but two of etcd's writes took 90 ms, and a real-time thread that spins can
stop a machine. `SCHED_IDLE` needs no privilege either, but where the kernel does not group by session or service, any busy program on the
host would stop every guest.

So prompt threads and etcd go up, if they are allowed to, and guests stay where they are. Without the privilege a host behaves as in the first two rows.

None of our first suspects mattered. On a quiet host, 1,200 forks had a p99 of 7.7 with etcd as it is, and 6.5, 9.1 and 7.2 with each of the
three changes. Compaction does show, as one or two writes of 10 to 30 ms in every ten seconds, which is too few to reach p99.

What is left on a full host is a write to etcd that takes 11 to 14 ms instead of 3, about once in a hundred. We suspect the file system's
own threads, which `fsync` waits for and which we do not raise. We have not shown it.

## A tail that got worse

Under training load, the second slowest of 100 groups was usable after 660 to 890 ms, against 190 to 280 before. The slow ones came while the host's memory was growing,
needed only 1 to 3 ms of guest time, and left much of the CPUs idle. We suspected that threads which grow the pool wait for each other in the kernel, since each chunk is a
change to the address space. Mapping 128 chunks at a time gave a slowest of 228, 359 and 383 ms in three short runs, against 369, 256 and 768.
That shows nothing, so we left it out. One run without the raised priorities had no slow group, but it came straight after another, on memory that had just been used.

The guess was right, and the test was poor. The tail needs memory that the virtual machine has never touched, which a second run on one host no longer has: a new host's slowest
group took 542 ms, and 174 ms when we ran it again. So we timed the growth alone, with four threads and a GiB of such memory, ten times each way.

| | seconds |
|---|---|
| each chunk mapped as it is needed | 1.8 to 2.3, which is what one thread takes |
| **all mapped beforehand** | 0.46 to 0.66 |

A new chunk joins its neighbour's mapping, and so waits for the 4 ms fault that another thread is taking there. Once a load had used up the pool's spare memory, a group's few hundred
MiB came at the speed of one thread. [Chunks are now mapped many at a time](../src/pages/chunk_addresses.h). We also tried keeping 3 GiB spare instead of one, and saw no gain for the memory.

Looking at this, we found that six minutes into a training run only 44% of the engine's memory was still in huge pages. What a pruned group left was given back after 20 s, page by page, which
splits a chunk for good, and the next group had to fault it in again. Spare memory now goes back when it has been unneeded for five minutes, when the budget wants it, or when the last cluster goes.
