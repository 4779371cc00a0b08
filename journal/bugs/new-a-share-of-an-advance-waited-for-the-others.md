# A share of a group's advance waited for all the others

**A share whose owner has failed, or that has moved, is now asked for again while the others run, as a command's is.**
Found by the tester of the calls. It is a gap that the fix of [W04](w04-calls-run-again-after-any-change.md) left.

**How it showed.** One owner was down when `group.advance()` began, and came back. `group.pause()` ended the advance in the other members. Only then did it begin in this one, which ran for the whole duration though it was paused.
A member that moved stood still until the others had finished.

**The cause.** The host that shared the call out reported one share's outage only once all had ended. The pause found no advance in that member, so the client's retry was a new advance of a paused cluster.

**The fix.** That host asks again by itself. At first it also looked whether a member's flag had changed to paused, which [missed some pauses](new-a-pause-missed-a-member-out-of-reach.md).

**The tests.** `test_waiting_calls.py`: `whose_owner_was_down` and `a_member_that_moves`.

## A member that left the others on its host

An owner answered only when all of its members had ended, so one that moved away stood still until then. Found by the tester of this fix.
Now, once one member has moved or is being recovered, the owner stops the others where they are and answers `Unavailable`. They all go on when the request is shared out again.
The test is `leaves_the_others_host`, which failed before. It costs the others a stop of one retry, which their guests cannot tell.
