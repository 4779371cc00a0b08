# A memory account for each cluster

**Every page, queue and result is charged to one cluster, and the cluster that holds most is spilled, evicted and stalled first.**
With memory and disk full, five bystander Swarms all hung before and none does now. Beside two guests that fill their disks, the
host reads back 2 to 9 MiB, not 54 to 459. A flood of one-byte frames costs the daemon 40 MiB, not 908.

All figures are from a shared machine of 32 cores at loads of 30 to 150. Counts of bytes mean something there; times mean little.
"Before" is commit 2e434e9.

## Three symptoms, one cause

- Root in a guest answered a command in one-byte frames, and the daemon kept 90 bytes for each. That memory was nobody's, so
  everyone stalled.
- With a 3 GiB budget and a full disk, bystanders hung one after another beside a hog. The parent, which only ran
  `docker service ls`, was said to have "lately allocated 1,720 MiB". The rule counted allocations since the last five calm seconds,
  and with a hog there are none. It also counted pages that had long been freed, or evicted and fetched again.
- A guest that filled its disk took its neighbours to 0.04 of wall pace. Only stored pages can be dropped at once, and the hog's
  were new, so the reclaimer dropped everyone else's.

Nothing knew what a cluster holds. [budget.md](budget.md) had argued that the question has no useful answer once pages are shared.
Linux's memory cgroups answer it well enough: a page belongs to whoever brought it in.

## Counting

| option | cost | why not |
|---|---|---|
| Allocations, forgiven in calm periods | none | It never goes down when it matters. |
| Walking a cluster's trees, as `Weigh` does | 14 to 21 ms for a host with 1.5 GiB written, and it holds the cluster | Any cut or spill shares every page, so the private part drops to nothing just when it is needed. It cannot tell eviction whose page it is looking at. |
| **An owner on each node** | 8 bytes a node, which is 0.2% of a page, and an atomic add when one is made or freed | |

The owner and the node's state are one atomic word, and each change to it posts the difference. So a race can put a page in the wrong
column, but the totals never drift. An evicted branch has no nodes below it, so it carries the count of its spilled pages, and hands
that down when it is fetched.

First touch has a known flaw: the first cluster to read the environment's libraries pays for them, looks like a hog, and would have them
evicted from under everyone. So a page that a second cluster touches is marked as shared, and makes nobody heavy. The check is made only
when a page's tick of last use changes.

## Stalling: the order is not enough

Stalling the hog first, at the same margin as before, does not help: by the time that the disk refuses a spill, the hog has all the memory,
and none of it can be taken back. We use the dynamic threshold of shared-memory switches (Choudhury and Hahne): a cluster must leave as much
free as it is over its equal share. With the accounts and without that headroom, `test_swarms_run_docker` still hung. That variant is the
mutant `no-headroom`. That test has since come to pass with it, for a reason that we have not found, so it is `budget_test` that catches it.
The Swarms do hang if no cluster ever counts as heavy, which also lifts the hog's limit on the disk: that is the mutant `no-one-is-heavy`.

The price is that a cluster with neighbours cannot keep the whole budget in RAM. The headroom is capped at a quarter of the budget, and a cluster
that is alone has none.

Our first version let the share grow whenever a neighbour was pruned, so a hog on a full disk ran again for a moment, and an existing test
caught its status flickering. The share now grows only while room can be made.

## Evicting

`bench/neighbours.py --environment swarm --threads 4 --memory 6GiB --seconds 18`, alternated. The load average rose from 40 to 100 during the
second pair, and with no attack at all the pace then fell to 0.21. So these runs do not show that the goal of 0.9 is met.

| | slowest 2 s of any neighbour | command p99, ms | read back, MiB |
|---|---|---|---|
| before, no attack | 0.97, 0.21 | 14, 75 | 0, 0 |
| before, filling memory | 0.03, 0.55 | 68, 77 | 220, 0 |
| before, filling the disk | 0.05, 0.02 | 474, 197 | 459, 54 |
| after, no attack | 0.82, 0.90 | 58, 44 | 0, 0 |
| after, filling memory | 0.89, 0.68 | 31, 48 | 11, 1 |
| after, filling the disk | 0.90, 0.19 | 32, 289 | 9, 2 |

One more run, at a load of 40, gave 0.91, 20 ms and 7 MiB beside the disk fillers, and 0.92 and 15 ms beside guests that only compute.
On a quiet machine, [three later runs](../bench/results/neighbours-with-accounts.txt) all kept 0.95 or better beside both kinds of filler.

We first took pages from heavy clusters and from resting ones, and spared the rest. Counters in each cluster then showed that no neighbour was ever
stalled or spilled, yet each waited for 130 to 280 pages in 25 s, against about 20 with no hog. We took those to be inherited pages that they had not
yet touched, which are charged to their resting parent. Sparing the ancestors of a cluster in use brought that to 30 to 140, in one run each, with a hog that wrote
twice as much. We have not traced the rest.

## The daemon's part

Ten million one-byte frames, on stdout and stderr in turn:

| | the daemon grows by | its CPU |
|---|---|---|
| before | 908 MiB | 3.5 s |
| after | 40 MiB | 0.2 s |

Refusing small frames would change what a guest sees. Keeping the exact order of the two streams, with a bit for each byte, would change the format of
checkpoints, and no client can see that order anyway. So once there are 64 pieces, those of one stream are joined across the other's. A joined piece's offset
is set so that it ends where its last byte did. An older host that reads it therefore never forgets a byte too soon.

Looking for more of the kind, we found and bounded these:

- **Events had no flow control** once the daemon's reader thread had taken them, and the engine's one limit on its backlog held up every cluster that had spoken lately.
  Each cluster now has a window of its own, and a rate.
- **A replay never swept its results**, so it rebuilt every one since the last checkpoint.
- **One-byte grants of credit** made an output each, and make waiting input twelve times as large. The second is visible to the guest, so it is charged and not changed.
- **A waiting `Receive` copied all unread output** at each event, and a checkpoint serialized all results without leaving the loop.
- **The store's catalog** takes about 2% of what is spilled, in RAM. It is charged at a flat rate.

## Not done

The disk has no shares: spills only leave 64 MiB for inputs, and a connection falls back to pieces that etcd holds. Garbage that a hog leaves in the store is
charged to nobody until it is collected. Hostile siblings that wrote the same pages escaped being heavy, [until later](what-an-attack-costs.md#siblings-that-write-alike). A fork still copies
the output of its parent's running commands on the loop, and a recovery parses a task log there.

## A fault: spilled bytes could go missing

On a busy machine a hog's account sometimes loses part of its spilled bytes for good, in steps of 4 MiB. In 16 runs of `AHogIsSpilledAndItsNeighbourIsNot` at a load of 70, one lost 46 MiB of 512 and two lost 4 to 8, so that test can fail by chance.
No page is lost, but the hog looks smaller than it is. We suspect that an evicted branch takes over the counts of children that a newer copy of it shares, and is then freed.
Leaving the counts with any child that has another reference made it far worse: 26 of 36 runs lost 12 to 254 MiB. It was [mended later](bugs/b01-account-loses-spilled-bytes.md), and the test's bound stands.
