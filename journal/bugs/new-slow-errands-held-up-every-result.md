# Four slow exports or diffs held up every result on their host

**The digests that results wait for have threads of their own in the engine.
It came with [those digests](new-replays-that-are-not-checked.md). Found by a developer, by reading.**

**How it showed.** While saves waited for a stuck store, the engine gave no digest of another cluster's pages, though they were all in memory. A host would then hold each result for up to 10 s.

**Cause.** Those digests shared four threads with exports, diffs, loans and `digest()`, any of which may wait for a disk or for another host.

**Fix.** `Engine::awaited_digests_`.

**Test.** `engine_test.cc: SavesThatWaitForTheStore`, which failed before.

**Cost.** Up to four more threads. Four clusters that have each written gigabytes can still keep the others' results waiting while they are hashed, for 10 s at most.
