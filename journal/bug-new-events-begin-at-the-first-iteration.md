# `Fleet.events()` misses changes made before its first iteration

**Open. It is a generator, so it asks the host only when it is first iterated. A change between the call and then is not told.**

## How it showed
Found by the tester of the clients, by reading.

## What a fix needs
The fleet's revision at the call. In asyncio the call is not awaited, and so cannot ask for it. The last revision that the connection heard may be hours old,
and would bring events from before the call. No fix was built.

## The test
`test_a_change_between_the_call_and_the_first_iteration_is_told` in `tests/test_event_gaps.py` is expected to fail.
