# Merging and compressing the cold pages of running clusters

**While memory is short, a running cluster's pages are merged once unused for 5 s, and compressed once unused for 30 s if that is not enough.**
A third of what a live Swarm holds alone is zero or equal to another page, and another third is cold.
Thirty live Swarms then fit in 8 GiB at a pace of 0.999, with no page evicted. That costs 9 to 10% more CPU time than ample memory does, and nothing while memory is ample.

## The problem

Sixty live Swarms should fit in 16 GiB. Left alone they grow to about that, and the reclaimer begins at 13.8. It could do only one thing for a running cluster:
write all of it to disk, and drop whatever had gone unused for a second.

## A census

[Ten clusters](experiments/cold-pages/census.txt) ran `bench/density.py live`, and [every page was classified](experiments/cold-pages/census.h) three times in one run. These are MiB for each cluster.
"Unused" means that no TLB has been filled from the page, so it overstates what is cold.

| seconds after the fork | 85 | 185 | 285 | of the last, unused for 10 s | for 30 s |
|---|---|---|---|---|---|
| zero | 40 | 43 | 39 | 28 | 11 |
| equal to a page that clusters share | 11 | 15 | 21 | 16 | 8 |
| equal to a sibling's | 37 | 19 | 13 | 8 | 3 |
| equal to another of its own | 5 | 3 | 2 | 2 | 1 |
| unique | 110 | 135 | 154 | 108 | 75 |
| **all its pages** | **202** | **215** | **228** | 160 | 98 |
| nodes, branches and the index, with its part of the shared ones | 7 | 8 | 8 | | |

Once for the host, there were 733 MiB of shared pages, 556 of them unused for 30 s, and 467 MiB outside the pool: translated code, TLBs, the daemon and the heap's waste.
The pool also kept 1.1 GiB of spare frames, which it gives back when the budget is short. That GiB is in every peak that we had reported.
Disks held under 3 MiB a cluster. So only guests' memory is worth any work.

We had guessed that a checkpoint could merge pages while it hashes them. It has always done so: this run took 24 checkpoints, which merged 2.2 GiB.
The guests simply make new zero and equal pages, some 30 MiB in 20 s.

## Options

| option | CPU time for each page freed | |
|---|---|---|
| Spill and evict, as before | not measured apart | A page that is wanted again stops its machine for a trip to the daemon. |
| **Merge the pages unused for 5 s** | 5 µs | Reading such a page is free. |
| **Compress the pages unused for 30 s** | 11 µs, and 3 if it is used again | Four in five come back sooner or later, and keep their copy, so dropping the frame again is free. |
| Merge a second time, on a new clone | 18 µs | The first pass misses pages whose branch the cluster has copied meanwhile. They are 4%, so we took this out. |
| Compress against a sibling's page | | It would save 7% of a page, and the sibling would have to be merged and compressed too. Not built. |
| Scan all the time | | It would cost every host up to a tenth of its CPU time, to save memory that most have to spare. |

A scan takes a clone of the cluster's trees, as a spill does, and frames leave by the same two routes as before: the merger's and the compressor's. So the argument that no CPU
holds a freed frame is unchanged. What is new is that a merge can stop short. A warm page is not indexed, nor is any branch above it, so its owner goes on writing it in place once the clone has gone.

We tried that argument with a throwaway build that scanned running clusters without pause, and took each page that had gone unused for a tenth of a second. Four Swarms merged 2.8 million pages and decompressed 1.9 million.
After each of ten commands their digests were those of the ordinary build (one run).

A shortage that only a heavy cluster feels starts no scan. That cluster is spilled, and its neighbours should not pay for it.

## Results

`bench/density.py live --clusters 30`, for 300 s, on real hosts of 8 cores at 4497e08. Each cell has two seeds, and each of the four runs had a machine of its own. **Sixty in 16 GiB is the same share, and is not among these runs.**

| `--memory` | peak MiB | cores a cluster | command p99, ms |
|---|---|---|---|
| 24GiB, so no scans | 10,169; 10,151 | 0.145; 0.164 | 707; 784 |
| **8GiB** | 7,829; 7,818 | 0.160; 0.179 | 870; 838 |

In 8 GiB no page was evicted, and the least pace was 0.999. We had aimed at 1% of CPU time, and missed that. The scans themselves take about 3%. We have not traced the rest,
and suppose that it is copying merged pages when they are written again, decompressing, and refilling TLBs.

`bench/density.py live --clusters 8 --threads 2 --memory 2900MiB`, for 300 s, leaves each cluster less than 60 have in 16 GiB. The two builds ran at the same time on the same three cores,
which other programs used too, so only the counts mean much. Every answer was right.

| one run each | pages evicted | fetched | cores a cluster | the engine's background threads, in cores |
|---|---|---|---|---|
| before | 372,000 | 396,000 | 0.147 | 0.079 |
| with scans | 0 | 214,000, which is the environment | 0.132 | 0.086 |

So scans cost less than the spills that they replace. Two more runs with scans evicted nothing. One, with another seed and a third host on the same cores, did not keep up: it evicted 102,000 pages, and its least pace was 0.82.
Its twin in 6 GiB had 0.93, and used 0.133 of a core a cluster against 0.144.

## A cluster at rest was sometimes spilled first

The compressor began a sixteenth of the budget ahead of the reclaimer, and nothing else kept their order. Beside a hog on a busy machine the lead was gone in a third of a second,
and a cluster went to disk while it was being compressed. The reclaimer now passes over any resting cluster that the compressor has yet to finish.
