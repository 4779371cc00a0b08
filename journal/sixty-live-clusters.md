# Sixty live clusters on sixteen cores

With 4 s between commands, 59 rollouts filled 16 cores and fell far behind. A real run leaves about
9 s, and `bench/density.py live` measures that. At first a cluster cost 0.27 of a core for each second
of its clock, so 60 needed all 16 cores and a little more.

## Where it goes

We suspected the engine: spinning threads, checkpoints, merges that empty every TLB. A profile of 60
clusters on a busy host said otherwise. Translated code took 60%, the path of a TLB miss 23%, the
kernel 5%, lingering threads 1%, and hashing 0.2%. So the cost is the guests' own work. And an idle
swarm runs 82 million instructions a second, against 75 million for a whole `docker node ls`.

We then sampled the guests' program counters, every 4,999 instructions of an idle swarm. The kernel
had 44% of them, mostly for scheduling and timers: each etcd was switched to 270 times a second, and
each dockerd 90 to 185 times. About a fifth were etcd's TLS handshakes.

## Less for the guests to do

Go's monitor thread sleeps 20 µs at a time whenever anything in its process runs, and systemd has a
setting that lets such timers be late. These are exact counts, in millions of instructions.

| | idle for 20 s | idle for 118 s |
|---|---|---|
| before | 1,646 (half of 40 s) | 9,901 |
| no pressure accounts per cgroup, random stack offsets or hardened copies | 1,423 | 9,957 |
| **and 1 ms of timer slack for dockerd, containerd and etcd** | 1,060 | 8,321 |
| 4 ms instead | 1,375 | |
| 1 ms, and containerd without its Kubernetes plugin | | 8,325 |
| 1 ms, and no TLS between etcd's members | 729 | |

Each is one boot, and the spans begin at different points of Go's two-minute collections, so the
second row shows no clear gain by itself. We kept it because the profile put 5% in what it removes.
The last row is the largest saving, and WireGuard would still encrypt that traffic. We did not take
it: TLS sessions that survive a fork are much of what this environment is for. The price of the slack
is that containers inherit it.

## Letting TLB entries sleep

An idle swarm walked its page tables 87,000 times a second. Of those walks, 62% were for a program's
pages, which we forgot at every switch of process, and 13% were for the kernel's copies to and from
them, which we forgot after every copy.

A table for each process would add an instruction to every access. Hiding entries at a switch and
restoring them all afterwards would cost as much for a brief wakeup as for a long one. So an entry now
*sleeps* in its slot, with an address that no look-up can match and its root in the spare bits, and a
miss first checks whether it only has to wake it. Translated code is unchanged. So is
[the rule that keeps the TLB exact](the-invisible-tlb.md): page tables now stay watched while their
process is away, and a store to one forgets sleepers too.

On our shared host two runs of one program differed by 40%. What made small differences visible was
to pin the rival builds to *one* core at the same time, so that they suffer the same noise, and to
count CPU time. These are medians in milliseconds from `bench-commands`, on each of two cores.

| | `sleep 16` | `docker node ls` | `docker run` |
|---|---|---|---|
| before | 3,428 and 2,394 | 282 and 190 | 2,188 and 1,463 |
| **entries sleep** | 2,929 and 2,096 | 258 and 176 | 2,036 and 1,394 |
| and code on huge pages | 2,869 and 2,052 | 273 and 186 | 1,988 and 1,439 |

We planted six bugs in it. The bare-metal guests caught four. They missed an address that is forged to
look like a sleeper's, and an entry that fails to go back to sleep, so `tlb_test` was written for those.

On a quiet host the two changes together took a cluster from 0.272 of a core (0.254 to 0.283) to 0.229
(0.224 to 0.242): `bench/results/live-cold.txt`.

## What did not help

Both are in `experiments/live/`.

- **Longer batches.** We were sure that 300 machines, each woken every 25 ms, were losing their caches,
  and that 150 ms would be much cheaper. It cost 0.229 of a core, against 0.229.
- **Huge pages for translated code,** again, this time checking that 20 MiB of them were mapped. The
  last row above is 2% better twice and 5% worse once.

## Where that leaves us

The goal is a pace of 0.95. Over the first 28 s of a new host the median was 0.86 and the worst 0.61 to
0.68, in under 10 GiB, with 11 to 12 of the 16 cores busy. So cores are no longer all that is short. We
have two guesses, and have tested neither. A new host fetched 235,000 pages from its store in that
time, mostly one by one; the benchmark now warms the host first, with other clusters. And a command
such as `docker service scale` runs slower than the wall for seconds, while a cluster may catch up by
only one (`Pacer::kMaxLag`).
