# The memory of a step

**A Kubernetes step's peak memory rose from about 30 GiB to 43, because the judge now waits out every failure.
We built a remedy that brought it to 35 GiB, and took it out again, since it cost about 5% more CPU time. The goal of no more memory is missed.**

## The cause

Three siblings played scripts of `bench/scored_step.py`, and were then judged. These are the MiB in their accounts, from one run. *Merged* is what is left once zero and equal pages are freed.

| ending | the episode | merged | its judge's fork | merged | the judge's guest seconds |
|---|---|---|---|---|---|
| right | 468 | 357 | 583 | 445 | 33 |
| wrong | 339 | 286 | 591 | 466 | 90 |
| none | 671 | 612 | 639 | 486 | 90 |

A judge's fork grows as large as its episode, since Go's heaps are rewritten as the cluster idles. The episode must stay until it has a score.
78276454's judge [gave up on a failure](a-judge-that-never-gives-up.md) after about a CPU second, and that episode was pruned. About half of the episodes fail.
Now a failure takes as long as a success, so nearly all 48 episodes and their 48 judges are alive at once. At 0.4 to 0.5 GiB each, that is the 43 GiB.

We did not run the old judge on the new engine. But the rise came between 78276454 and fc7e6b33, with that change, and before unrecorded forks or the new guests.
And on a healthy task, where few episodes fail, [78276454 also peaked at 39 GiB](../docs/performance.md#one-host), against 40 now.

## The options

| option | memory | CPU time | verdict |
|---|---|---|---|
| Merge an episode's pages when `score` takes its digest. They are hashed already. | 0.93, from the table above | 0.1 s an episode | Not run on a whole step. It changes every `digest`, and came too late for the tests of that. |
| [Also compress the pages that only the episode still has](experiments/compress-superseded-pages.patch) | 0.80, in those three siblings | not measured | We preferred the next, which looked better in the same trial. |
| [Compress all the cold pages that the episode wrote](experiments/compress-while-judged.patch) | **0.83, in whole steps** | **1.01 to 1.07** | Built, tested, and taken out. |
| Prune an episode that can no longer win before its score is known. | | none | A judge that is lost with its host, or must begin again, needs the episode. Not built. |
| Leave it to the budget. | | | Kept. A host [compresses resting clusters](compressed-ram.md) once `--memory` is short. |

The third ran by turns with its parent commit on 32 cores of an AMD EPYC, with the seeds 5501 to 5503. Every answer and reward was right.

| `kubernetes` | without | with |
|---|---|---|
| Peak memory, GiB | 42.1, 42.4, 41.4 | 35.0, 35.5, 34.8 |
| Core-seconds an episode | 54.3, 50.7, 56.2 | 55.0, 54.2, 58.9 |
| The step, s | 122, 122, 117 | 118, 129, 119 |
| The CPUs waited for the hypervisor, s | 342, 385, 24 | 233, 311, 18 |

The last pair is the quiet one, and there it cost 4.9%. We had predicted 27 GiB and 2%, from 7 µs to compress a page. We did not trace the difference.
Each batch of freed frames makes every running machine look through its TLB, and the judge decompresses about a sixth of the pages again.

A step is bound by its cores, and uses 1.3 GiB of memory for each. So we would not have every host pay CPU time for memory that most have to spare.
