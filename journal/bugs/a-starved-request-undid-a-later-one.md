# A request that had been overtaken eight times undid a later one

**L08 and K19 of ee228749's list. A dead client's delayed `unprotect` undid a confirmed `protect`, and the cluster was pruned.
No request is now excused from the check of order. One that keeps being overtaken makes the others wait for it instead.**

**Found by** a model that examined the known issues.

**How it showed.** A client on a link of 0.6 s was overtaken eight times by another's labels, and died with its ninth attempt on the way. That attempt passed.

**The cause.** To keep slow clients from starving, [the earlier fix](l04-late-requests.md) waived the order after eight overtakings, for updates, prunes, moves, commands and faults alike.
Its entry argued that no rule can be exact and also serve a cluster that never rests. That overlooked making the cluster rest.

**The fix.** The waiver has gone, and with it the host's clock in `coppice-seen`. After three overtakings a request gets [the right of way](../../src/host/rpc/right_of_way.h) at that host.
If its next attempt arrives in time it goes first, before anything that it could undo has been confirmed. If it arrives later, it is void like any other.

We also considered comparing revisions by setting, so that labels overtake only labels. That still starves two clients of one setting, does nothing for commands, and needs a new stored field, since a `protect` of a protected cluster changes no value.

**What it costs.**

- A look at an empty map for each command, update and prune.
- While a slow client has the way, others' requests for those clusters wait for its round trip. If it dies, they wait out its turn: 1 s, or twice its round trip, up to 30 s.
- A request that keeps a cluster from expiring never waits, and requests through another host do not either. A client whose link is slower than those come gets `Unavailable`, where it used to pass.

**What remains.** A gRPC client that sends no `coppice-seen` counts as sending when it arrives. No host can know better.

**The test.** `test_overtaken_requests.py`.
