# `check` said "All is well" of clusters that it had not replayed

**After 20 s, `check` counted every cluster that was not yet open as merely slow, even one that was stalled for good, and said "All is well".
It now says so only if it has opened them all, and a stalled recovery is a problem. Part of W13 of ee228749's list.**

**Found by** a model that reviewed the design, and shown by one that tested storage.

**Fix.** A replay that is only slow gives "No problem so far", and still exits with 0, as documented. One that is stalled is named, and the exit code is 1.

**Cost.** None.

**Tests.** `test_stalled_replays.py`: `check_ends_and_counts` and `a_stalled_recovery`.
