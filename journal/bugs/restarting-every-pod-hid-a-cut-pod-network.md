# Restarting every pod hid a cut pod network

**With a node's route to another's pods still missing, `rollout restart` earned 1 for two of five seeds.
The judge's new pod now starts at the far end of the cut.** R04 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** If the far node was cordoned, a restart emptied it, and nothing crossed the cut. The judge's one new pod went to a random worker.

**The fix.** `pod-network-cut` names the far end as its node. The new pod tolerates every taint, and must answer through every machine.

**What it costs.** Nothing.

**What remains.** In other tasks, a policy that empties a node and then cuts it off is caught only if the new pod is drawn there.

**The test.** `test_kubernetes_tasks.py`, `emptying_a_node`, with `--long`.
