# A pruned parent looked after only four of its forks

**If every stored copy of a page was damaged, a pruned parent mended it only for one descendant of each of its last four cuts.
It now does so for one descendant of each checkpoint that any of them starts from.
That covers all that they can share with it.**

**Found by** the model that wrote [the first fix](memory-went-before-its-stored-copies-were-read.md). The model that mended it found the second case, by reading.

**Cause.** The four were a limit on cost. And one sibling stood for its whole group, though it may have a checkpoint of its own that lacks a page which the others need.

**Fix.** Descendants are grouped by the checkpoint that their replay starts from, which the mirror knows. Of each such set, the last to leave the parent needs all the parent's inputs that the others do, so only it is checked.
Checking every descendant would cost two reads of etcd each.

**Cost.** Many groups from one checkpoint take one check, where they took four. A descendant with a checkpoint of its own takes one, in the background, and the parent's memory is freed that much later.

**Test.** `test_last_copies.py`: `only_one_of_its_forks_needs`. Both cases failed before.
