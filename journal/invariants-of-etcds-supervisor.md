# The invariants of etcd's supervisor

The supervisor had lost data in three releases running, each time by taking one member's word or by guessing that a log was held elsewhere.
We wrote down [six invariants](../src/etcd_supervisor/README.md#invariants), and drive its rules through 9,000 seeded sequences of 150 faults and starts.
That found four more gaps, after the reported losses had been mended and had passed their tests on real members.

| the sequences showed | the rule now |
|---|---|
| A member that ran without a quorum was overwritten when another resumed on a disk of a different history. | Nobody resumes until such a member has made way. |
| Of two members with the longest log, only the first was asked about terms, though the second went back far enough to show a difference. | Their terms are joined. |
| A member that had drawn a later era, and written nothing in it, did not count as left out of the longest log's. | It counts unless it has reached that very era. |
| A member that knew of its own removal was no witness, so a stand-in that could lose nothing was refused. | It is one. |

Our first statement of the fourth invariant was too strong. A copy of a disk may have an unconfirmed entry that a third history later confirms, and no rule can know that. It now speaks of what was confirmed in that disk's own past.

## What the test leaves out

It runs the real rules of `election_state.h`, but in a copy of the supervisor's order of steps, each of them atomic, over a stand-in for Raft. Races between steps are left to `model/roll_call.pml`, and files, databases and timeouts to the tests with real members.
It has no silent member, `--trust-disk` or `--accept-loss`.

## What was deleted

`coppice up` and `coppice etcd` each had their own catching up, and now share `catch_up.cc`. Snapshots are no longer spliced into a member's old log, and `--accept-loss` needs no era of its own.

Every member now has the longest log when it resumes. So the rule that those who are behind never make a majority, and the taking of turns that serves it, are probably needless. They stay, since the test's atomic steps cannot show that.
