# An advance that was disturbed in its last window succeeded short of its siblings' instant

**The end of an advance is rounded up to the end of its window once, in the daemon, before anything is compared with it.**

**How it showed.** Two stepped siblings each advanced by 0.00021 s, and both calls succeeded. In 5 of 119 trials with a concurrent pause, and 1 of 195 with a deadline, their clocks were then apart, and their digests differed.
Found by a tester of the core.

**Cause.** The engine runs an advance on to the end of a window, but the daemon judged arrival by the exact duration. A busy cluster can be stopped between the two.
A retry after a broken connection, a move or a recovery would have stayed there as well.

**Fix.** `EndOfAdvanceNs` in `advance.cc`, and `Resident::StartOfWindowNs` for the advances that a pause ends. Such a call now raises `Paused` or `DeadlineExceeded`, and such a retry goes on.

**Test.** `test_waiting_calls.py: in_its_last_window`. It fails without the fix.

**Cost.** One more round trip to the engine, at most, in a cluster's stay there, to learn the length of its window. No stored format changes.
