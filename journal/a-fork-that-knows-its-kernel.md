# A fork that knows its kernel

**A fork's machines start with their parent's TLB entries for translated kernel code. A sibling's first command, with its digest and its prune, costs 0.89 to 0.90 of what it did.
Inheriting the entries for reads too gained 1% more, and was left out.**

## The problem

[Digests were made cheaper](cheap-digests.md), and *usable* was still 0.69 of 207145a's, against a goal of 0.45. An idle fork is bound by CPU time: 48 first commands on 16 cores.
So we counted what a sibling's five echoes do, in 4.9 million instructions.

| new entries of the TLB | kernel | user |
|---|---|---|
| for reads | 3,570 | 600 |
| for writes | 3,310 | 190 |
| for translated code | 2,170 | 500 |

The last kind costs the most, about 1.3 µs. It takes a walk, then the page tree for the page's hash, then the store's index, and then the `CodePage`, and each waits for the one before.
Yet every sibling finds the same answers, and its parent has them all.

## Options

These are from [the same race](what-a-rollout-waits-for.md#method) as the rollouts', with 240 siblings a rival, on one thread of a busy machine. A figure is the median ratio of a group's CPU time, and two equal rivals differ by up to 2%.

| | runs | |
|---|---|---|
| **inherit the kernel's translations** | 0.885, 0.901 | kept |
| … and the kernel's entries for reads that are in the front | 0.870, 0.893 | |
| a new TLB in recycled huge pages | 0.97, 0.98, 0.97 | |
| **prefetch the counts of a freed branch's children** | 0.98, 0.99 | kept: a prune takes 0.72 ms a sibling in place of 1.0 |
| the C library's `memcpy` for a page, in place of `rep movsq` | 0.97, 0.99, 1.00 | |
| `rep movsb`, or prefetching either page | 1.00 | |
| a walk also fills its 3 or 7 neighbours | 1.00 | |
| translated code in huge pages | 0.99 | |

[An earlier trial](first-commands.md#what-did-not-make-the-command-cheaper) filled the kernel's entries in batches, and needed a list that no host could have. This one takes the answers, so a wrong guess costs only 30 ns or so.
A parent has about 850 for each machine, and a sibling uses half.

Entries for reads point at frames, which the pool may take away, and they would nearly fill a new TLB. Recycled huge pages need an allocator that gives memory back. Neither was worth its 1 to 3%.

## Why it is exact

The parent's TLB is [never stale](the-invisible-tlb.md), so the list is true of the cut. The heir takes it before anything changes its state, and walks each address once so that it watches the same tables.
A list from another generation of the store is ignored. A scout drops its list, since its trace must show every page that a far sibling will need.

`fuzz-squeeze` and `fuzz-x86` replace a machine by its heir at random. We planted three bugs: no check of the generation, no walk, and another space's entries.
The fuzzer caught the first at once, and missed the others in 1,500 seeds, since its programs soon watch the same tables for other reasons. `kernel_code_test` catches those two.

So the fuzzers no longer wait for a program to use a bad entry. `Mmu::Audit` walks the tables for every mapping, and requires that it leads to the same page through watched tables.
`fuzz-squeeze` audits a new heir at each break, and now finds all three bugs, which are tests. Two fall within the first two seeds. Another space's entries took 723, 815 and 943 seeds from three starts.
Neither the audit nor a second reading of the code found a real bug.

## What is left

A sibling still copies 1,400 pages and 950 branches, hashes them, and runs its 4.9 million instructions with cold caches. No function has over 5% of an idle fork's profile.
A copied branch that borrowed its children from the original would save most of 60,000 changes of counts,
but it would keep replaced pages alive, and merging and eviction would both have to know of it.

## On a whole host

From [three runs by turns](../docs/performance.md#one-host) on 16 cores. *Usable* p50 was 0.64, 0.62 and 0.67 of 207145a's, and one command 0.59, 0.62 and 0.65. Before this change they were about 0.69 and 0.63, in other runs.
