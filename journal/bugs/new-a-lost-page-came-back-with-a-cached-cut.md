# A cluster that had lost a page was recovered from the same cut, again and again

**Before a cluster that was open is recovered again on its host, the replayer drops the cuts that it reached before that cluster opened.**

**How it showed.** A cluster was recovered from a standby, whose host then died with pages unsent. While any other replay ran on its host, it lost the same page 34 to 65 times, and a command took up to 200 s.
The answer was right in the end. Found by a tester of the core.

**Cause.** The replayer keeps its cuts while replays are under way. The recovery found one that rested on the lost standby, and succeeded without touching the page. Only a replay that failed cleared them.

**Fix.** `Replayer::ForgetReachedBefore`. Later cuts stay, so siblings that lose the same page still replay their common past once.

**Test.** `test_standbys.py: while_another_replay_runs`. Without the fix it lost the page 53 times.

**Cost.** Other replays on that host may have to begin from further back.
