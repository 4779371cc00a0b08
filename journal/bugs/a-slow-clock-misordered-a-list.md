# A slow clock misordered a list

**If a host had a slow wall clock, and had yet to hear of another host's fork, `list` put its own next fork before that one.
Clusters are now listed in the order in which etcd recorded them.**

**Found by** a model that read [the fix for stepped clocks](a-wall-clock-decided-an-order-and-a-quarantine.md).

**Cause.** That fix puts a node after those that its host has seen, and a host's copy of the tree can lag.

**Fix.** The tree keeps the revision at which each node's key was created, which etcd sends with every record, and sorts by that first.
Restored clusters are recorded in any order, and only into a fleet with no others, so they come first and keep the order of their times.

**Cost.** One entry of a map for each node. Nothing more is stored or sent.

**Test.** `plans_test.cc: NodesAreInTheOrderOfTheirRecords`.
