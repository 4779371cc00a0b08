# Five misses in a thousand instructions

**Five shortcuts in the MMU and the translator take 3.5 to 6% off a first command, and about 1% each off a rollout. New siblings yield to first commands, and a digest is hashed in parts.
Nine other designs gained nothing worth their cost. The goals of 0.67 for a rollout's CPU time and 0.45 for *usable* are still missed.**

This follows [what a rollout waits for](what-a-rollout-waits-for.md). The programs and every rejected patch are in [`experiments/rollout-cpu/`](experiments/rollout-cpu).

## Method

In `race.py`, rival builds take each turn at the same time, change cores between turns, and must agree on every fingerprint. A *rollout* turn is 200 guest ms of three Swarms under an operator's commands.
A *first command* turn is four siblings' five echoes, with their digests and prunes. A figure is the median ratio of the turns' CPU times, on an AMD EPYC.
Equal rivals differed by up to 1% in first commands and 4% in rollouts on a machine of their own, and by up to 4% in both on a busy one. So no single row below is more than a hint.

## The limit

A chain of pointers in huge pages costs 6 ns a link over 256 KiB, 18 ns over 1 MiB, and 190 ns over 4 MiB: on a busy host the third-level cache is no help.
A thousand guest instructions take 1,400 ns, of which executing them is about 410. The rest is as long as **five misses that do not overlap**.

| in a million instructions | rollout | first command |
|---|---|---|
| instructions of the kernel | 344,000 | 767,000 |
| looks in the TLB's front | 171,000 | 174,000 |
| … for the stack; for a register that the trace has already looked up | 33,000; 30,000 | 28,000; 26,000 |
| calls through a door | 13,800 | 14,600 |
| jumps that need a look-up; those that are returns after a trap | 3,400; 590 | 1,800; 470 |
| refills; those that need no walk | 480; 280 | 1,670; 370 |
| memory accesses left to the interpreter | 140 | 620 |
| exits from translated code | 155 | 270 |

All the events that leave translated code come to about one in a thousand instructions. Most of the misses are the guest's own data and code, and the front.

## The machine

Two runs of sixteen rivals on 16 cores, unless a cell has one figure.

| | first command | rollout | |
|---|---|---|---|
| an equal rival | 1.00, 1.01 | 0.99, 0.96 | |
| **cold code in huge pages too** | 1.00, 0.99 | 0.99, 0.98 | kept |
| **a walk to a huge page starts at its last table** | 0.99, 0.99 | 0.99, 0.97 | kept |
| **a refill for a write also serves reads** | 0.99, 0.99 | 0.98, 1.00 | kept |
| **no search when an empty table is unlinked** | 0.99, 1.00 | 0.99, 0.99 | kept |
| **a store's step is given its instruction, and need not fetch it** | 0.99, 1.00 | 0.99, 1.00 | kept |
| **those five**, on a busy machine | 0.94, 0.97 | not run | |
| every indirect jump goes by a door | 1.00, 1.00 | 0.98, 0.98 | would slow jump tables |
| … only those of a PLT and tail calls | 1.00, 1.00 | 0.99, 0.94 | |
| a new TLB in a third of a huge page | 1.01, 1.01 | 1.00, 0.99 | |
| … that is never given back | 0.99, 0.99 | 0.99, 1.00 | keeps memory |
| no search of the back for a slot that was never filled | 1.00, 1.00 | 1.01, 1.03 | |
| … or was forgotten | 0.99, 1.01 | 1.00, 1.01 | |
| all of the above | 0.95, 0.93 | 0.97, 0.97 | |
| a machine that wakes prefetches its kernel's whole front | 0.99, 1.00 | 1.00, 0.98 | |
| siblings teach a prefetcher which refills come next | 1.07 | | |
| translate after 16 runs, or 64, for a better layout | 0.98; 1.05 | 1.03; 1.03 | |
| idle batches of 100 ms, or 200, in place of 25 | | 1.01; 0.99 | |
| members take turns every 25 µs, or 8, to share warm code | 1.08; 1.16 | | |

We had expected most from the prefetcher. It did halve the waits in the page tree, 5% of the time, but following its own table cost 7%. A sequential log of hints might keep most of that 5%.

The last row suggested that the engine's steps were too short, since they stop growing at a cost of 250 µs. Letting them grow in proportion changed nothing: 12.0 ms against 11.9, over 305 siblings each in one engine.

A window on the stack that outlasts calls was not built. It would save 33,000 looks, and need a check at each of 24,000 moves of the stack pointer.

## Outside the guests

We traced the scheduler's turns through 40 idle forks of 48 on 16 cores, twice. These are medians, in ms from the client's call.

| | ready | last command enters | last one ends | last digest | usable | core-ms: first commands | digests | other turns |
|---|---|---|---|---|---|---|---|---|
| before | 8, 7 | 59, 60 | 97, 102 | 107, 111 | 121, 124 | 693, 725 | 190, 193 | 458, 445 |
| a first command that gave way goes on next | 8, 8 | 58, 64 | 96, 101 | 104, 110 | 119, 126 | 680, 726 | 184, 190 | 450, 468 |
| that, and **new siblings yield** | 7, 8 | 61, 60 | 102, 104 | 105, 107 | 114, 119 | 721, 735 | 192, 196 | 188, 200 |

A first command that gives way to a request goes to the back, so all 48 are under way at once. We thought that this cost them their caches, and it does not.

Siblings that had answered used every free CPU to catch up with the clock, while the daemon and etcd were finishing the last results. Now one that is under 200 ms old puts off its idle work while first commands
or digests are running. The last command's result then takes 12 and 15 ms in place of 24 and 22. The work is only put off, unless the sibling is pruned first.

What is left of "other turns" is mostly the turn in which a first command enters. So the guests and digests need 1,100 core-ms, or 69 ms of 16 cores, and *ready* and the last record add 16.
No schedule can do better than those 85 ms. The Python client takes 50 ms to send 48 separate calls on the same cores, but the siblings are slower still.

One command took 1.0 ms to enter, 3.2 to run, 0.8 for its cut, 1.7 for its digest and 3.8 for etcd and the reply. A digest's trees are now **hashed in four parts** while half of the slots are free.
Taking turns in one engine on 4 busy cores, the digest of `docker ps` took 2.6 ms in place of 4.5 (35 each), and that of an `echo` 2.1 in place of 2.2 (70 each).

## On a whole host

In [three runs by turns](../docs/performance.md#one-host), *usable* p50 was 0.62, 0.63 and 0.63 of 207145a's. Before these changes it was 0.62 to 0.67, in other runs, so the tenth that the parts add up to does not show.
One command took 0.58, 0.55 and 0.58, against 0.59 to 0.65. *Ready* was slower in every pair, at 6.9 to 7.8 ms against 5.9 to 6.1, and two runs had a prune of 41 ms.
Light rollouts took 0.91 and 0.81 of the CPU time, in two runs side by side.

Three more runs, on another machine, have no baseline, which we had failed to build. *Usable* p50 was 126, 92 and 102 ms, and p99 180, 132 and 135. The first run waited 25 CPU seconds for its machine's host.
A light rollout cost 12.2, 7.9 and 9.6 core-seconds. A mixed one of 10 to 15 commands, in four groups of four, cost 16.8, 15.9 and 13.6. Every answer was right.
Each mixed run had a slowest command of 37 to 64 s, against a p99 under 2 s. We did not find out which command that was, or whether 207145a has it too.

## Not done

- One request for both the cut and the digest would save about 0.4 ms.
- A cut still waits for the end of a window that has outputs, since a cut cannot hold them, and for one fetch of a page.
- Prefetching the lines that a process used when it last woke would overlap the guests' own misses. We estimate that recording them would cost a rollout of 30 s more than it gains, unless forks inherit the lists.
