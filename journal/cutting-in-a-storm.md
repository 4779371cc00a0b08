# Cutting in a write storm

A cut copies no page, so we expected a fork to cost the same whatever the parent was doing. The cut
itself did: the parent's pause was 0.10 to 0.15 ms at the median, idle or not. But a fork also has to
wait for its cut, and we had made it wait for the end of the 200 µs window.

A window is short in guest time, and can be as long as the guest likes in wall time. A loop that stores
one word in each page touches tens of thousands of pages in 200,000 instructions. Each is a TLB miss, and
after a fork each is also a copy. With five members doing that to 2 GiB each, the slowest of 60 forks
took 1.2 s, and in another run the slowest of 100 took 1.7 s. Those runs included the storm's first pass,
when the host's memory is fresh too. A loop that writes every word reaches a few hundred pages a window
and showed little of this, which is why "rewrites 2 GiB as fast as it can" has to be measured both ways.

## What we considered

- **Answer early.** The cut at the window's end is already determined, so the fork could be recorded
  before it exists. That only moves the wait from *ready* to *usable*, and the record would lack its
  fingerprint. We did not want a better number that meant less.
- **Keep a clone from the start of each slow window.** Then every page is shared again in every window,
  and a busy cluster pays for a copy of all that it touches, whether or not anyone forks it.
- **Cut each member where it stands.** It is immediate, but members' clocks would differ within a cut, and
  a place in history would need an instant for each member.
- **A shorter window for everyone.** It is also the link latency, and it has [its own costs](window-length.md).
- **Take slow windows in steps.** This is what we built.

## Steps

When the slowest member takes over a millisecond for a step, the engine shortens the next in proportion,
and lengthens it again when steps are quick. All members run to the same instant, and there the cluster
can be cut or given an input. After any request it starts again from 2 µs, because we found that the step
that hurts most is the first after a cut, when every page has just become shared: the steps before it
give no warning.

How a window is divided depends on the host's speed, so the guests must not be able to tell. Frames are
still switched, the agent is still offered its bytes, and outputs still leave, only on the grid. The one
new piece of state is the frames that a member has sent in the open window. We could have put a window's
pending outputs in the cut as well. Instead a window that has any is simply finished first, which also
keeps stepped siblings stopping at one instant. So a cluster that both storms and prints without pause
can still make a fork wait for a whole window.

A test takes one history in steps of random length, replacing the cluster by its own exported files
between them, and requires the same outputs and digest as the plain run. It caught each of three planted
bugs: offering bytes at every step, missing a frame that arrives just as a step begins, and leaving the
unswitched frames out of the files.

## Figures

`bench-engine-load --environment errands --threads 8 --paused --rounds 200 --background "storm 2048"`: 48-way
forks of five bare-metal members, past the first pass, timed at the engine's socket. One run each, on a
shared 32-core host with a load average of 40 to 50, so the tails are partly the host's.

| milliseconds | whole windows: p50, p99, max | steps: p50, p99, max |
|---|---|---|
| one word in each page | 26.4, 91.2, 109.7 | 0.98, 8.3, 8.9 |
| every word (`churn 2048`) | 0.54, 6.3, 10.8 | 0.55, 4.7, 8.4 |

An idle parent took 0.19 ms at the median. During a first pass, with steps, the p99 was still 35 to 62 ms.
We think that is members waiting for the kernel to supply memory, but did not confirm it.

## With the copies running

Once the 48 copies storm too, the cut is not the trouble: memory is. A store to each page takes a few nanoseconds of
guest time, so when a guest's scheduler gives the storm a slice of a few milliseconds, every machine of that cluster
rewrites all of its 2 GiB before the command that waits behind it can run. Many rounds escape that. One that does not
costs up to 10 GiB for the parent, and as much for each copy that is asked anything. We watched the counters of an
8-core host with 28 GiB, and found four things that made it worse than it had to be.

- **Cuts that nobody needed.** Up to 16 forks' cuts waited for a checkpoint, long after their groups were pruned, and
  each kept what the parent had rewritten since. They now go at the next fork.
- **The 47 that nobody was waiting for took the room.** Now clusters that are unattended *and* over their reservation
  get half of the free memory at once, and the rest at 512 MiB a second. We considered a fixed, earlier limit for
  them, but that would waste memory on every host to serve a rare case.
- **Spilling fed the shortage.** A spill freezes a clone, so all that its cluster rewrites meanwhile is held twice.
  Several ran at once for one cluster, went on after a prune had made room, and hashed 10 GiB before they wrote any.
  One run had saved 55 GiB to evict 8. Now a cluster has one at a time, a large one goes a tree at a time, and it
  stops once there is ample room. The next run had saved 24 GiB to evict 18.
- **Merging does not rescue it.** Siblings do write the same bytes, and we hoped for much from that. But a page is
  copied before it can be hashed, and a host merged at most 1.5 GiB a second, of the 480 that 48 copies want.

The gain is small. Of three runs of 200 forks, each with a command before it and a read from one copy after, none
finished in 240 s before these changes, and one after. In that one *ready* was 15.6 ms at the median and 30 at p99, a
prune took at most 12 ms, and the parent's command took 68 ms at the median and 12.6 s at worst. So forks and prunes
do not wait for stalled clusters, and commands do. To make all 48 usable in a bad round, identical siblings would have
to be run once, not 48 times. We have not built that.

## A storm that comes and goes

Sizing a step by the last one fails after a lull: the step is a whole window, and the storm begins within it. With 256 MiB rewritten every 20 ms, *ready* had a p99 of 100 to 640 ms.
Of 69 cuts over 20 ms, 64 had waited for such a step, with a median of 21,000 pages. Three quarters of that time went on faulting in fresh memory, or on waiting for a thread that was.

- **Short steps for everyone** bound it, but 20 µs cost 17% of all CPU time.
- **Short steps for 100 ms after a storm** brought the p99 to 13 to 33 ms in a trial, and left the first burst after a quiet unbounded.
- **Ending a step early.** A step's end binds a member only once another has reached it. So a member that is alone in its step can be stopped where it stands, which it does every 64 pages,
  and such steps need no limit. Most steps are of that kind. We built this, with limits for the others.

Limiting shared steps to 40 µs cost [2 or 3%](what-a-rollout-waits-for.md). So a cluster that has never stormed has 100 µs, one that has stormed has 25 µs for good, and 2 µs for a guest second.
A storm also faults in a huge page before each run while under 192 MiB are spare. The trial had made it wait for the spares instead, which on a small budget would stall it short of the point where it is spilled.

A member that has begun to wait for the store comes back every four pages, so a lone one can be stopped there too. One wait cannot be broken off, since it is in the middle of an instruction.
`fuzz-divide` shortens steps at random, and requires the same outputs and state.

**Still not bounded by a step:** a window that has outputs. Mending that needs pending outputs in the cut's files.

## On a whole host

From [three runs by turns](../docs/performance.md#one-host) on 16 cores. In bursts, *ready* p99 fell from 132, 72 and 106 ms to 31, 19 and 18, and the cut's own p99 from 64 to 121 ms to 2 to 4. Its median rose from 9 to 12 ms to 12 to 16. We did not time a first burst after a long quiet, nor a storm over spilled pages.
