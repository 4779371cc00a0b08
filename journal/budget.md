# Keeping to the budget

The promise is about what the kernel reports for the daemon and the engine together, and no cluster may be
ended to keep it.

## Measure, and don't add up

We could have had each cache and queue report its size. Any that we forgot, and all of the allocator's waste,
would then be outside the budget. Instead only the pool counts, and the rest is the two processes' resident
memory less the pool. The engine opens the two files that tell it before it is confined. It reads them every
50 ms, more often when memory is short, and after at most 16 MiB of allocations.

Between readings, members run on allowances of 64 pages, taken from one atomic counter. An allowance also
bounds how long a member in a write storm keeps its thread.

## What a reservation means

[A memory account for each cluster](a-memory-account.md) has since replaced this rule.

Once pages can be merged and spilled, "what a cluster holds" has no useful answer, and what it has allocated
in its life passes any reservation in the end. So a cluster is over its reservation if it has allocated more
than that *lately*, and the slate is wiped only after five seconds in which no one had to stall. We thought of
letting it drain at a steady rate, but with a full disk a hog would then trickle into the room that is kept
for the others, until all had stalled.

## What went wrong

**Spilling needs memory just when there is none.** Our first test fills four times a 384 MiB budget with data
that does not compress, and samples both processes every millisecond. It peaked at 419 MiB, 9% over. The pool
had stopped where it should, but the first spill's buffers came on top, and frames that had been evicted were
handed back to the kernel too late. Now 48 MiB is kept out of the guests' reach, and the thread that measures
also trims. In the two runs after that, the three tests that fill the budget peaked between 342 and 380 MiB.

That was half of the fix. Later, with a full disk on a busy host, quiet clusters stalled for up to 0.8 s beside
a hog, in five runs of nine. The buffers were being counted twice, as set aside and again as in use, so each
failed spill ate the margin that is kept for the quiet. Now what grows outside the pool during a shortage is
charged first to those 48 MiB. In twelve runs after that, no quiet cluster stalled, and the highest peak was
390 MiB, 1.6% over.

Twelve runs prove little, so we later traced the room that was left. With the old accounting put back, quiet
clusters stalled in 8 runs of 16, and the room fell as far as 18 MiB below nothing. With the new, it never fell
below 28 MiB in 48 runs while the disk was full. The trace also showed that 48 MiB is too small a guess once the
disk takes writes again: memory outside the pool then grew by 77 to 111 MiB, and the room fell to 7 MiB at worst.
Each batch of 4 MiB is copied several times on its way, and we suspect the heaps of keeping those copies.

**A stalled cluster must be spillable.** A cut needs the members level, and getting them level needs pages: one
window of a guest that stores a word in each page can allocate over 100 MiB. So spilling does not take a cut.
It clones the trees wherever the members stand.

**Asking must be free.** A request lets a stalled cluster finish its step out of the margin. At first it then
opened the next and stalled in that, so a client that polled a hog's clock would have fed it the margin a window
at a time. Now it stalls between windows, where it can answer without allocating.

## Spare frames

Fresh memory is slow to touch, and 48 new swarm siblings write about 400 MiB before they have answered one
command. So the pool keeps up to 1 GiB faulted in while clusters exist, keeps what a prune frees for 20 s, and
gives it all back when the last cluster goes. Later groups reuse the frames of earlier ones, so we expected
this to show only in the worst fork of a run. Without faulting ahead, the slowest of 12 to 20 groups was usable
after 1,134, 559, 849 and 749 ms; with it, after 1,467, 122, 470 and 222 ms. The host was shared, and at its
busiest for the first pair.

## A resume refused with half the budget free

The 300-node tree once failed with "1 clusters need 39.7 MiB reserved, and only 28.1 MiB can be", with 496 MiB of
1,024 in use and 605 reserved. At most eight clusters run in it, which makes 320. We suspected pauses and prunes
that released their reservations late. But 605 is fifteen running clusters and sixteen paused ones, and recovery
runs eight replays at a time. It was the run with an early free planted: the bug had crashed the engine, the host
was healing, and each replay's scratch cluster had reserved as much as a client's. Killing the engine by hand at the
thirtieth node gave the same refusal at the first try, with 605.6 MiB reserved.

A replay now reserves what a paused cluster does, and is still let allocate as much as a running one.

Tracing that run showed a second way to the same refusal. What may be reserved was 70% of what buffers and caches
leave, and those swung between 270 and 360 MiB, so the run without any bug came within 67 MiB of it. Part of that
was the TLBs of clusters that had just been paused, several times what they had reserved. They now go at the pause,
which took the swing to 210 to 310 MiB. And half of the budget can always be reserved, whatever is in buffers.

The same trace had the peak at 102.2% of the budget. The 48 MiB for buffers could all be spent with nothing behind
them, and spare frames filled the margin, where a burst landed before they could be trimmed. We put a further 1/32
out of reach, and kept spares out of half of the margin. In ten runs the peak was 95.9 to 97.9%, but an eleventh, at a
load of over 100, reached 101.0%. It is now 1/16, up to 128 MiB; two runs at a load of 160 peaked at 95.5 and 97.3%.

**A planted bug should not need luck.** A frame that is freed early harms a guest only if it is reused while a TLB
still points at it, and may then hang the guest instead of failing it. The planted bug now takes hot pages too, and
its frames are unmapped instead of reused. The test fails on any crash of the engine, which recovery used to hide.
In five runs, one of them on a single core, the engine faulted within 10 s of its start.

**A status should not flicker.** On a full disk a hog ran for a moment whenever a few pages fell free, and a spill
that had nothing to write counted as a success. Twice, on a loaded host, a test saw it stalled and then not. A disk's
refusal now stands until a write succeeds, and until then a cluster that lives on such crumbs is shown as stalled.
