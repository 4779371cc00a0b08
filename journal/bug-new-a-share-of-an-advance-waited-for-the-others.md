# A share of a group's advance waited for all the others

**A share whose owner has failed, or that has moved, is now asked for again while the others run, as a command's is. If its clusters were paused meanwhile, it is ended there first.**
Found by the tester of the calls. It is a gap that the fix of [W04](bug-w04-calls-run-again-after-any-change.md) left.

**How it showed.** One owner was down when `group.advance()` began, and came back. `group.pause()` ended the advance in the other members. Only then did it begin in this one, which ran for the whole duration though it was paused.
A member that moved stood still until the others had finished.

**The cause.** The host that shared the call out reported one share's outage only once all had ended. The pause found no advance in that member, so the client's retry was a new advance of a paused cluster.

**The fix.** That host remembers which members were not paused when the call came. Before it asks again, it has the owner of each that is paused now give the mark that the pause would have.

**The tests.** `test_waiting_calls.py`: `whose_owner_was_down` and `a_member_that_moves`.

**What it costs.** The field `PauseRequest.advance_id`. If the host that shared the call out dies too, at the moment of the pause, a member that the advance had not reached takes it as sent after the pause.

## Still open

Both were found by the tester of this fix, and each has a test in `test_waiting_calls.py` that is expected to fail.

- The flag does not show a pause of a group that was paused already, nor one that `resume()` follows at once (`out_of_reach`). To end the other shares once one has answered `Paused` would miss a share that is in the network, and a client's retry.
  A fix that is left to try: owners tell the pausing host which advances they ended, and it has all the paused members marked for those before it answers.
- An owner answers only when all of its members have ended, so one that moves away from the others waits for them (`leaves_the_others_host`). That costs time only.
