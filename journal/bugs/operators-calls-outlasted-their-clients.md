# `Move`, `Drain` and `Check` outlasted their clients

**These calls stayed open for as long as a recovery lasted, after their clients had gone, and counted towards a host's limit of calls.
They now end within a quarter of a second. K48 of ee228749's list.**

**Found by** a developer, by reading, when [the other calls](new-calls-outlast-their-clients-in-a-recovery.md) were mended.

**Fix.** A move is given its caller's `still_wanted`, and asks it while it waits for another move, a recovery or the other host. `Check` does the same, and passes its client's going on to the other hosts.

**What remains.** A pause that is already recorded still waits, since its advances must be ended. A pause is recorded only while its clusters are open, so new ones do not pile up.

**Cost.** A move whose client loses its connection begins again with the retry.

**Test.** `test_waiting_calls.py`: `an_operators_calls`.
