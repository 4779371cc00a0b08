# One cut link stopped moves, drains and diffs, and filled a disk

**While two hosts could not reach each other, a `move`, `drain` or `diff` between them was `Unavailable`, and copies that went round the cut were never freed.
A third host now carries their connections.
Every call between hosts goes round a cut in that one way.**

**Found by** the model that fixed [large inputs](one-cut-link-stopped-large-inputs.md). A model that tested the operator's tools found the copies.

**Cause.** Only the request for a copy could be passed on. A move needs six other calls, in both directions, and a holder could not ask a claimant whether its claim had ended.

**Fix.** `Peers` seeks a detour in the background once a connection has failed, and the passing on of copies is deleted.

| option | why not, or why |
|---|---|
| Pass on each kind of call. | There are over forty, and the next one would be forgotten. |
| Move in two hops. | It needs room on the third host, and mends neither `diff` nor claims. |
| An HTTP proxy, which gRPC supports. | Its request is outside TLS, so strangers could use it. |
| Carry the connection's bytes in a call. | Chosen. TLS, pings and deadlines go from end to end. |

**Cost.** Nothing while links are sound. The first call after a cut fails, and is repeated. A detour takes two threads for each connection at each of two hosts, and its bytes pass the carrier's loop.
While a dead host's lease lasts, each host that calls it tries up to three carriers every 2 s.

**What remains.** With no host that reaches both, there is no way for the pages to go.

**Test.** `test_cut_links.py`: `cross_a_cut_link`, `only_until_it_is_mended` and `are_freed`.
