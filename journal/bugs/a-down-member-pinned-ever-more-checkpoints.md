# A member that was down pinned ever more checkpoints

**While one member of etcd was down, each stall of another kept one more checkpoint of every cluster until the first was back: 140 to 245 MiB in eight stalls.
Each member now has its own record of since when it has stood still.**

**Found by** a model that tested the operator's tools.

**Cause.** One text held every member's position. Any change to it counted as a move of the member that was down.

**Fix.** `tree/attendance` has a line for each member that is behind, which changes only with that member's position. Silence, or a new leader that has never heard from it, leaves the line as it is.

**Cost.** None.

**Test.** `former_roots_test.cc: KeepsNoMoreForTheStallsOfOthers`. It cannot be built against the earlier code, where the finder's script showed the growth.
