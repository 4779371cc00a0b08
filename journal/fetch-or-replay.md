# Starting a sibling on another host: fetch its pages, or replay its past

## The problem

A sibling on another host needs its parent's cut, which may be a gigabyte away from anything that
host has, over a link that carries 112 MB/s. It can recompute the cut from the journal, which recovery
needs anyway and which sends nothing. Or it can fetch pages from the parent's host. Neither is on the
path to *ready*, so the figure that decides is *usable*.

## How we measured

`bench/far_forks.py --group 16 --dirty-mib 200 --threads 3 --hurry`: four host processes on one machine,
and a new `swarm` parent each round. The kernel there had no `netem`, so the links are not network
namespaces: each host is behind a relay in user space, which adds 1.3 ms to a round trip and carries
112 MB/s each way. The machine's 32 cores were shared, at a load of 40 to 110. So the times are several
times too long, and vary as much. The count of reads that waited for a peer is the steadier figure.

| three rounds each | *usable*, s | reads that waited | MB sent by then | then `docker node ls`, s |
|---|---|---|---|---|
| replay (4 to 6.6 s of CPU time) | 9.5, 5.1, 4.4 | 0 | 0, but for one checkpoint | 2.9, 0.7, 0.6 |
| on demand alone | 9.8, 7.3, 17.3 | 13,317, 13,126, 12,817 | 362, 200, 186 | 2.0, 6.7, 4.4 |
| and 31 neighbours with each fault | 8.6, 12.8, 6.3 | 11,091, 15,921, 12,512 | 124, 270, 353 | 5.7, 4.0, 0.8 |
| hot pages, no neighbours | 0.74, 0.82, 2.5 | 644, 632, 3,756 | 17, 17, 86 | 2.9, 2.8, 3.4 |
| **hot pages, 7 neighbours** | 0.61, 0.56, 0.56 | 591, 515, 638 | 16, 12, 17 | 3.8, 3.7, 2.6 |
| hot pages, 31 neighbours | 1.8, 6.5, 1.1 | 353, 6,508, 719 | 23, 148, 23 | 8.6, 6.9, 3.1 |
| the same, starting only once they are in | 1.0, 1.1, 0.54 | 279, 1,871, 379 | 18, 19, 17 | 8.2, 5.1, 2.1 |

*Ready* was 8 to 58 ms in all of them. The bytes include the background fetch, which starts after 1 s.
The replay row is `COPPICE_PLANT=data.never_lend`; the others changed a constant or a line.

At full size, 48 siblings on four hosts of four threads from a parent that had written 1 GiB, we ran only
two rounds, at a load of 114. *Ready* took 45 and 16 ms. *Usable* took 8.0 and 4.6 s, with 68 and 96 MB
sent. The far hosts had all of it, 1,748 and 1,746 MB in all, after 73 and 53 s, where the link alone would
need 16. Real hosts must give the real figures.

## What we learned

**Fetching on demand is no better than replay.** We had expected read-ahead to rescue it, and it did
nothing: the pages that a running cluster touches are scattered. What matters is to know them beforehand,
which cut the waits twentyfold for about 5 MB a host.

**Hot pages cost nothing to track.** Each page already has the time of its last use, for eviction. The
parent's local children start with empty TLBs, and mark whatever they touch while the cut is being
hashed. The lender sends hashes, not pages, since it cannot know what the far host has. That costs
one more round trip.

**Replay is better afterwards.** It leaves every page in RAM, and the first real command ran about five
times faster there, in two rounds of three, than on a host that was still fetching. From the fork to that
command's answer the two are much closer than *usable* suggests: 3.2 to 4.4 s against 4.9 to 12.4. We
chose fetching because its cost does not grow with the parent's past, which may be 30 s of CPU time, and
because it spends the link and not the CPUs that the siblings need. A parent that had written much at
little cost would do better by replay, and we don't choose between them for each fork.

**Three rounds in sixteen had over 3,000 waits all the same.** We guessed that the hot list was taken
before the local siblings had run, and had the lender keep adding to it for three seconds
(commit 48bd3c6). That was wrong: 6 rounds of 12 had over 3,000 waits with it. We
took it out again. In most such rounds the next command waited less, so something had read much of Docker's
heap already. We suspect Go's periodic garbage collection, and have not shown it.

## A page that was in no place at all

A page counts as safe to drop once a stored branch names it. With loans that is false: A lends a cut to B,
B lends a child of it back before fetching everything, and A then drops the only copy, believing that B
has it. We found this by reading, and `sharing_test.cc` now plants it. It would have cost a replay, and
not a wrong answer, which is the point of making every loan only a shortcut.
