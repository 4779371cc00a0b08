# A second TLB

Eight cores keep 60 swarms live only if each costs 0.10 of a core, and under a training load they cost 0.12 to 0.16. We went looking for what
300 machines on a few cores lose by taking turns.

## It is not the crowd

We expected cold caches, and `bench-crowd` says no. On one thread, a single cluster ran 898 million instructions a second, and eight ran 805 in turns
of 25 ms, 889 in turns of 200 ms and 873 in turns of a second. One swarm is already too large for the caches: nine tenths of the samples in translated
code lay in 25,000 cache lines, on 1,200 pages. The scheduler and the pacer were not among the top 50 functions of a full host, and threads that ran no
guest had 3%, until memory ran short.

Translated code had 65%, spread thin. The engine's own code had 30%, and most of that was the path of a TLB miss: three page tables, the set of those
that are watched, and four levels of the page tree, each a miss in the host's caches. So we counted why entries were missing, over 200 cluster-seconds.

| millions | |
|---|---|
| walks that filled an empty slot | 0.8 |
| … that displaced another page's entry | 4.1 |
| … that displaced another process's [sleeping entry](sixty-live-clusters.md) | 1.6 |
| sleepers woken | 6.7 |

Seven walks in eight were for something that the TLB had known. [Doubling its tables](traces-and-doors.md) had gained little, since processes use the same
addresses, and that only halves the rest. Worse, displacing a *translation* made the running code return to C++, and lose its stack of calls.

## What we built

The tables that running code looks in are now only a front. Behind them are 16,384 mappings of all address spaces, eight to a set, with the set chosen by
the root as well as the address. [The rule that keeps the TLB exact](the-invisible-tlb.md) applies to those, and an entry of the front goes when its
mapping does. So displacing one loses nothing, and disturbs nothing. Sleepers are no longer a special kind of entry: they are mappings that are not at the front.

That removed most walks, and then waking was the top function, at 7%: it is two cache misses, one after another, for each page that a process touches
after a switch. So a switch now notes what the old process had at the front, and brings back the new one's in a single loop, where the misses overlap.
Nothing says which entries are still used, so a seventh are left out each time, and come back if they are missed.

Rival builds ran on the same core at the same time, on four to six cores of a shared Xeon, with the same fingerprint at the end. These are means, in cores for each
cluster, and only figures in one column can be compared.

| | | | | |
|---|---|---|---|---|
| before | 0.101 | | 0.109 | 0.126 |
| two levels | 0.095 | | | |
| … with a front a third of the size | 0.100 | | | |
| … with twice the mappings, and twice the slots for translations | 0.093 | 0.109 | 0.102 | |
| that, and bringing entries back at a switch | | 0.105 | 0.098 | |
| … leaving out one in 23 | | 0.105 | | |
| **that, with 16,384 mappings again, and a chain for each** | | | 0.100 | 0.114 |
| … with 8,192 | | | | 0.124 |

With a command every 2 s instead of every 9, and much still to translate, the first row, ours and the largest took 0.318, 0.305 and 0.296.

We had hoped that a small front would stay in the host's cache, and it only missed more. The largest variant is 2 to 3% better than ours, for 400 KB more a machine, which each
fork has to fill in. Ours takes 0.8 MB where the old one took 0.45.

[On a quiet host](../bench/results/full-host.txt), 60 live clusters cost 0.138 to 0.164 of a core each, against 0.154 to 0.182; those ranges overlap. The price shows there too. A group of 48 is usable
in 98 ms at the median against 93 (123 against 99 in the worst pair of runs), and the parent's pause is 0.2 ms against 0.12. We suppose that is the larger TLB, to fill in and to take writes out of.

Huge pages for translated code, a third time (`experiments/tlb/huge-code.patch`), gave 2.3% on each of six cores, and for the TLBs 2% in one run. We left both out: the first
needs `MADV_COLLAPSE` on shared memory, which failed now and then, and the second an allocator of its own.

**That is 4 to 9%, and 0.10 is not reached under a training load.** What is left is the guests' own instructions, at about a nanosecond each.

`tlb_test` now checks the TLB against a plain map, with enough mappings that sets overflow. We planted eight bugs, in eviction, the chains, the switch and each kind of forgetting,
and it caught all eight.
