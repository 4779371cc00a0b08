# Six commits had made tests less strict

**B4 of ee228749's list. All six are undone.**

**Found by** a model that examined the known issues.

| commit | now |
|---|---|
| 28b7e793 | The audit's resumption may be refused for memory, but no longer as `Overloaded`. |
| 23ad83e1 | Twelve backups race a trainer, and each must be whole. |
| e58b85fb | The case that requires the background to have begun is back, beside the one that replaced it. |
| 58be69cf | Inspect's self-check runs by default, and four kinds of task are sampled. |
| 0b97abf4 | 843 mnemonics are compared with any vendor's hardware again. They had been left out as a guess, and [a later run on AMD](../amd64-clusters.md#what-amds-processor-does) differed in none of them. The restored test has run only on Intel. |
| 927bedec | 3fd4cc68 had undone it already: a new group waits up to 200 ms to hear of its relay, and the simulation bounds the owner's streams by the fan-out. |

**Cost.** CI takes longer, by an amount that was not timed.
