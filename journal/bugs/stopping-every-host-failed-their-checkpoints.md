# Stopping every host failed their last checkpoints

**With SIGTERM to all hosts, as the manual's upgrade says, an empty host exited first, and the loaded ones exited with 1 for want of a third copy.
Hosts now wait for each other from the signal on, and a last checkpoint makes do with fewer copies.**

**Found by** a model that followed the upgrade with 150, 150 and 0 clusters. Nothing was lost.

**Cause.** A host waited only for peers that were already writing checkpoints, and not for those that were still handing over.

**Fix.** A host makes others wait from its signal until its last copies are made. That is not enough, since signals on different machines are seconds apart, and a peer may be gone before this host is told.
So a last checkpoint that cannot have three copies is recorded as short of them. The journal then keeps the history before it, and a replay goes round it while its holder is down.

**Test.** `test_handover.py: last_checkpoints_when_the_whole_fleet_stops`.
