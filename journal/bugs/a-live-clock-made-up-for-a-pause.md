# A live clock made up for a pause

**After a move that had not finished, a pause and a failover, a live clock ran the time for which it had been paused.
A new owner now makes up time only if it was handed the cluster, with no pause since the cut that it followed. W15 of ee228749's list.**

**Found by** a model that tested cut links.

**How it showed.** A cluster was paused for 4 s while its move was stuck. Its host was killed, the move's target adopted it, and its clock came to lead the wall by 4 s. A slow move that did finish had the same effect.

**Cause.** Each round of a move tells the target what the clock should show. The target added all the wall time since, at any arrival.

**Fix.** The round also names the cluster's count of pauses and its owner's epoch, and the target drops the figure if either has changed. A move that has waited for a repair sends one more round, since `idle=` may have stopped the clock meanwhile.

**Cost.** After such a pause or an adoption, the clock does not make up the move's stop, as after any recovery.

**Test.** `test_moves.py`: `does_not_make_up_for_a_pause`.
