# An exposed port failed a guest's calls, and nothing was raised

**A burst of calls closed the port, a suspended client missed that it had been closed, and an outage of a minute reset a waiting call. The rollout was then scored.** W01 of ee228749's list.

**Found by.** Models that tested the clients.

**How it showed.** Of 2,000 calls at once, 617 to 1,579 were answered. In all three cases the block ended without an error.

**Cause.** A finished connection counted against the limit of 256 until its answer to the listener was written, and those went one at a time. Leaving the block stopped listening for errors before it had learnt how the listener ended. And the listener gave its client 60 guest seconds.

**Fix.** One job sends all the answers that are owed, and connections beyond the limit wait, in `coppice expose` too. Leaving the block follows the listener to its end. The listener waits ten minutes.
That left the guest's own timeouts, which an outage also runs down. The client cannot tell a caller that gave up from one that only closed its sending side, so the listener now says when a caller has gone unanswered. That is raised only if [the client's own questions](../../python/coppice/aio/lapses.py) went unanswered for 5 s meanwhile, which no guest can bring about. To raise after every outage was rejected, since most calls outlast a failover.

**Cost.** One call a second for each exposed port, and one for `check()`. In an import, a caller waits ten guest minutes for its reset.

**What remains.** Under asyncio, `check()` does not ask the fleet first, though leaving the block does. The test of 5 s was [later replaced](an-exposed-port-guessed-which-calls-had-failed.md).

**Test.** `test_expose.py: burst`, and `test_expose_outages.py`.
