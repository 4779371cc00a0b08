# `Fleet.events()` missed changes made before its first iteration

**The call itself asks a host for the fleet's revision, and the stream goes on from that.**

## How it showed
Found by the tester of the clients, by reading. It was a generator, so it asked the host only when it was first iterated.

## The fix
The host first catches up, so that the stream has nothing from before the call either.

Under asyncio the call is not awaited. A task that asked in the background would race with other clients' changes, and the last revision that the connection heard may be hours old.
So the call blocks, on a connection of its own. If no host has answered in a second, the stream's first event is `missed`.

A host of an earlier release cannot tell its revision. Through one, the stream still begins at its first iteration.

A tester of the fixes found that the stream could then go to a host that had started later, and begin with a needless `missed`. It now goes to the one that told the revision.

## The tests
`test_a_change_between_the_call_and_the_first_iteration_is_told` in `tests/test_event_gaps.py`, and the one after it.

## What it costs
Three calls for each stream from now on, which needs etcd's quorum to begin. Under asyncio, also a TLS handshake, and the loop stands still meanwhile.
