# The judge healed a task's own partition

**A task cut m3 off, and probed it from the judge's machine. Doing nothing earned 1.
A task's partitions, delays and losses now hold on the judge's links too.** It is not on ee228749's list.

**Who found it.** A model that tested the clients and connectors.

**The cause.** A score connected the judge with `heal`, which undoes every fault of a link.

**The fix.** Connecting puts the delays and losses back. A link has only one flag for a partition, which the judge's own isolation sets. So the handles of tasks and episodes also record a partition of the judge's link as a loss of 1.
We did not infer it from the other links, since a partition of two machines' only link would then have cut the judge from both.
`slow-link` now names both ends of its delay, and is judged as before.

**What it costs.** One listing of the links in each score.

**What remains.** A later `drop` on the same link replaces that record. A partition through a plain handle, as from `fleet.get`, makes none.

**The test.** `test_judgement.py`, `hold_for_the_judge`.

[A later fix](a-loss-lifted-a-partition-for-the-judge.md) replaced this one.
