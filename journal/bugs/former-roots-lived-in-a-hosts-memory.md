# What an absent member named was kept only in a host's memory

**`--accept-loss` lost whole clusters after a full disk, replaced hosts, or a member that hosts could not reach, and a prune freed nothing while a member was down.
The journal itself now names those objects, for each cluster, so every host keeps and copies them, and they go with their cluster.**

**Found by** the model that wrote [the first fix](accepting-a-loss-lost-whole-clusters.md), and a model that tested it.

**Cause.** Each host had its own list of hashes, with no cluster beside them. It could not tell a pruned cluster's checkpoint from a live one's, so it kept both until its disk was full, and then gave up both.
A drain never saw the list. And a member that did not answer was taken to stand still.

**Fix.** The transaction that drops a checkpoint or a large input writes a *former root* ([since replaced](../going-forward.md)) under its cluster. The collector then asks how far the members have come, and deletes those that none can name.
Of a member that it cannot reach it asks the leader, whose `/debug/vars` has each follower's index. A full disk refuses work sooner than give up a live cluster's former roots, and a prune makes room.

**What else we considered.** Each host could save its copy of the tree before it frees anything, and move clusters on to their latest checkpoints after the loss. That needs no extra copy, and would lose less.
But hosts come back at different times with different copies, and one that came late would have to rewrite a history that its owner may have continued.

**Cost.** One more transaction for each collection of the journal that drops a checkpoint, off the path of forks. One host asks the members, where every host did.
While a member is down, each cluster that it knew keeps up to two more states, and is not spliced out. An election can add a third.
A cluster that was pruned meanwhile was listed again after `--accept-loss`, with no data, until [a later fix](accepting-a-loss-listed-pruned-clusters.md).

**What remains.** A member that returns, and fails again part of the way through catching up, may name a checkpoint that came and went while it was away. To keep all of those has no bound, so [hosts export the latest](an-old-survivor-named-a-freed-checkpoint.md).

**Test.** `test_accepted_loss.py`, and `former_roots_test.cc`. Five cases of the first failed without the fix, but those of the full disk and the replaced hosts did not clearly fail on this bug.
