# Traces and doors

A host is short of CPU before anything else, and [our first translator](the-translator.md) ran real
work at a third of its best speed. We had tried a dozen small variants, seen no difference, and
concluded that the work was bound by memory and the quality of the code did not matter. Half of that
was right. It is bound by memory, and **the code is much of that memory**.

## Where the time went

`bench-crowd` runs forks of the swarm by turns on one thread, with an operator's commands, and does the
same guest work every time. It prints a fingerprint, so each timing is also a check that nothing changed.
We sampled the host's instruction pointer and looked at the instruction that it had stopped on.

| share of all time | before | after |
|---|---|---|
| the shared look-up for jumps to another page, and for returns | 14% | 5% |
| the first instruction of a block | 9% | 6% |
| waiting for an entry of the TLB, inline | 9% | 14% |

No loop was hot. The samples were spread over 3,100 pages of translated code, and a member wakes for
some 57,000 instructions at a time, so nearly every jump leads to code and tables that no cache holds.
A call to another page took two dependent misses before the CPU even knew what to fetch next, and so
did its return.

## What we built

It was one rewrite, since each part needs the others. We did not time the parts alone.

- **Traces.** The interpreter now counts both ways out of a branch. We translate only blocks that have
  run, in the order in which they ran, and check the budget once for each trace. Everything that handles
  a miss lies in other pages of the store.
- **Doors.** We had written that code keyed by content cannot be chained across pages. It can, if the
  *target* checks: a function begins with 56 bytes that compare the TLB's entry for the wanted address
  with the page that it was translated from. The call is then direct, and the CPU runs ahead while the
  check waits for memory. An indirect call goes to the door of its first target, which turns others away.
- **Links.** So we gave up "never patched". A jump to code that does not exist yet is completed later,
  by one four-byte store through the writable mapping. Old and new targets are both right for every
  machine, so there is still no lock and nothing to invalidate.
- **Returns without a look-up.** A call pushes the guest's return address on the host's stack. If the TLB
  loses any translation, translated code returns to C++, and that stack is gone. It also returns every
  32,768 instructions, so a guest that only calls cannot overflow it.
- **Windows.** One look in the TLB serves a function's whole frame, along a trace and across other
  accesses. A frame that lies across two pages used to go to the interpreter. Now it gets a second
  translation, made when first needed, in which each access looks for itself. Those are a seventh of the code.

The first run gave the old fingerprint. In cores for each cluster, with the rivals side by side:

| | before | after |
|---|---|---|
| a shared Xeon, 4 clusters a thread | 0.107, 0.111 | 0.078, 0.078 |
| 8 EPYC cores, 6 clusters a thread | 0.103, 0.106 | 0.079, 0.082 |
| the same for longer, with more still being translated | 0.132, 0.117, 0.121 | 0.104, 0.101, 0.099 |

## The TLB

We counted misses, expecting the switches of process to dominate, and had designed a table for each
address space behind a segment register. In 100 cluster-seconds there were only 12,600 switches, and
4.2 million walks, of which nearly nine in ten replaced another page's entry. So we did not build it. Instead:

- **A table belongs to an address space.** When a process ended, we forgot its addresses in all of them,
  and Go programs all use the same ones.
- **A merge no longer empties every TLB on the host.** Each checkpoint did so about nine times, once for
  every 4,096 pages merged. The pool now [notes which frames went](../src/pages/retired_frames.h), and
  each machine drops only those. An eviction still empties them all.
- **Two roots are compared once**, not at every switch.

With 60 clusters on 8 cores, the last two took the engine's own code from 26% of the profile to 22%.

## What made no difference

Three runs each, all at once on 8 EPYC cores. The first three are in `experiments/traces/`.

| cores a cluster | | | |
|---|---|---|---|
| as above, with 8,192 slots for reads | 0.104 | 0.101 | 0.099 |
| the return inline, not shared | 0.102 | 0.103 | 0.094 |
| a page's entries for reading and writing in one cache line | 0.104 | 0.101 | 0.099 |
| windows on the stack that end at any other access | 0.107 | 0.108 | 0.095 |
| translate after 16 runs, not 4 | 0.101 | 0.097 | 0.096 |
| half the slots, which we kept, since each fork has to fill them in | 0.108 | 0.103 | 0.096 |

Huge pages for the TLBs gave 0.082 and 0.083 against 0.079 and 0.082. Turns of 100 ms for idle clusters
cost the same as turns of 25 ms, and turns of 400 ms 6% less, once. Passing a result to the next
instruction in a register took 3 to 4% off SHA-256, and we kept it.

## On a real host

Sixty live clusters on each of three 8-core hosts, with the builds taking turns (`bench/results/live-traces.txt`):

| | cores a cluster | pace: median | slowest |
|---|---|---|---|
| before | 0.120, 0.174, 0.197 | 0.99, 0.75, 0.67 | 0.90, 0.24, 0.20 |
| **after** | 0.094, 0.136, 0.135 | 1.0, 0.95, 0.96 | 0.99, 0.67, 0.69 |
| and a cluster may catch up by 5 s, not 1 | 0.102, 0.131, 0.137 | 1.0, 1.0, 0.98 | 1.0, 0.71, 0.63 |

That is a quarter less, where we had hoped for half. The hosts differ by more than the builds do, and a longer run
later, while we had thirty more hosts busy, cost 0.117 to 0.173.

We had suspected that `Pacer::kMaxLag` [wasted cores](sixty-live-clusters.md). It does not: a host that is behind now has
7.6 to 7.9 of its 8 busy. Five seconds raises the median a little and does nothing for the slowest, and the price is
that guests' timers run fast for longer, so we kept one second, [for a while](who-falls-behind.md).

## Less for the guests to do

We hoped for another large gain here, and sampled the guests, weighting each sample by host time
(`experiments/guest-profile/`). In an idle swarm dockerd's own code has 25%, etcd's 23%, and the kernel 46%,
where no function but the idle loop has over 2%. Wakeups of under 60,000 instructions, which
coarser timers might merge, come to under a fifth. What remains of pressure accounting is 0.6%, and all of
`memset`, which Zicboz would help with, 0.6% when idle and 1.5% in `docker run`. A fifth of that command is
dockerd starting copies of itself. OpenSSL's fast SHA-256 needs the vector extension. Nothing was worth a new
version of the machine, so **the guests are unchanged**, and every old history still replays.

## Testing it

Each shortcut is something remembered, so `guests/calls.cc` changes each under the code's feet: a callee
remaps its caller, a function remaps its own stack, one call reaches many targets. We planted ten bugs. The
first version of those cases caught seven; the three that it missed have cases of their own now. An eleventh,
a merge that notes no frames, passed the randomized model of the pool, and so `merging_test` was written.
