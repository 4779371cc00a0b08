# A guest's listing filled its host's memory

**A `find` that printed 3 million names made a daemon with a budget of 1 GiB take 3, and more for each machine and each call.
What a host holds for `diff --files` now has one bound, whatever the machines and calls.** S01 of ee228749's list.

**Who found it.** A model that tested the guards.

**The cause.** Only the text was limited, for each machine. A record of 11 bytes became a node of 230, and all machines' listings were held at once.

**The fix.** Records are views of the text, and each counts as at least 64 bytes of it. The machines share 32 MiB. One that needs more than its share is listed again alone, in new copies. Comparisons take turns. Listing every machine alone would have been simpler, but would make the usual case serial.

**What it costs.** A large machine is listed twice, and a second `diff --files` on a host waits for the first.

**What remains.** The bound, a few hundred MiB, is not reserved from the budget.

**The test.** `test_file_diffs.py`, `takes_little_memory`.
