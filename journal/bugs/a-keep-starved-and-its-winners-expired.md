# A `keep` starved, and its winners expired

**From 100 ms away, `keep` on a group with a time to live was overtaken by the rollouts' labels for a minute, and the winners expired.
Such a request now gets a turn, ahead of others. This came with the fix of L08 of ee228749's list.**

**Found by** a model that checked clients' records against the promises.

**Cause.** A request that keeps a cluster from expiring must not wait out a dead client's turn, so it went round `RightOfWay` altogether. It therefore never got a turn, and a repeated `expire` gave way to nobody.

**Fix.** Every update and prune goes through `InTurn`. One that keeps a cluster waits for at most a quarter of the time left, or 5 s, and its own turn displaces an ordinary one. A lease's renewal still never waits.

**Cost.** `protect`, `keep` and `expire` can wait that long behind a client that died in its turn.

**Test.** `test_overtaken_requests.py`: `keeps_a_cluster_from_expiring_gets_a_turn`.
