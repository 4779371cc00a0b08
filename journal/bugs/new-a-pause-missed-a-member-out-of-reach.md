# A pause missed a member that its group's advance had yet to reach

**Each cluster's record counts its pauses. An advance carries the counts with which it began, and ends in any member whose count has grown.
If it spans hosts, a claim in the tree keeps those counts for its retries. That costs one more write to etcd.**

**How it showed.** One owner was cut off from the host that shared out `group.advance()`. `group.pause()` returned, and that member then advanced the whole way.
It took a group that was paused already, a `resume()` straight after the pause, or a pause between two of the client's attempts. Found by a tester of the calls; the third case by a developer, by reading.

**Cause.** A pause ended only the advances whose marks it found. The host that shared one out looked for [a change of the flag](new-a-share-of-an-advance-waited-for-the-others.md), and only during one call.

**Fix.** The owner compares the counts before each run of the cluster (`RunUnlessPaused`), so this also covers a mark that was on its way to the engine while the pause was settled.
We did not have owners report the advances that they had ended: that misses one whose other members have arrived, and marks clusters that the advance never named.

**Test.** `test_waiting_calls.py: out_of_reach`. All three cases fail without the fix.

**Cost.** An advance whose members have several owners now writes a claim first, as one with a chosen id always did, and that stays in etcd for ten minutes.
Such claims take at most a quarter of [the room for claims](s10-claims-fill-etcd.md). Without room, or once the claim has gone, the counts last for one attempt only.
An advance with a chosen id that was refused keeps its claim, so if a member is paused before it is sent again, it ends there as `Paused`.
At first they took half, which is where refusals stop being recorded. The tester of this fix saw that by reading, and `space_test: LeaveRoomForRefusals` fails with it.
Formats: `Settings.pause_count`, `Group.pause_counts` and `AdvanceRequest.pause_counts`. Earlier releases ignore them, and do not count the pauses that they record.
