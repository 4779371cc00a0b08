# A start was shared on a guess

**Processes shared a user's cached start if two fingerprints of Python code were equal. A goal then lacked what `inject` had noted, and doing nothing earned 1. Some edits made no new start.
Only the Task object that made a start now reuses it.** T03, T04, T05 and T24 of fc7e6b33's list, and the part of C02 that lies in `coppice.rl`.

**Who found it.** Testers of episodes, of the connectors and of a user's first tasks (models).

**The cause.** A fingerprint of code can never be complete: it missed a module that was passed on, a function's attribute, and a dozen other things. Even a complete one could not hand a second process what `inject` had done in the first.
The environment's key came from a second, partial parser of its file, which missed archives that were named by plain strings, and built folders.

**The fix.** `fingerprints.py` is gone.

- A user's start is filed under a random token of its Task object and process. Other processes make an equal start from the same seed, and can compare digests. An object keeps the seed of its unseeded starts, so its episodes stay siblings if the cache drops one.
- After any file in an environment's folder has been written to, the next start creates a cluster from it, and goes by that one's digest.
- The first score of an attached episode runs `set_up` and `inject` on a new cluster, unless they have run in that process. If a `keep` probe finds another baseline there, its damage is an error, and not a 0.
- `task_sources.py` hashes the whole files of the user's modules, for a run that resumes. It reads bytes, so the locale does not matter.

We first meant to record a hash of the files for `attach`. That would have refused a kept winner after an edit to a comment, and missed an edit to an argument.

**What is left.** One Task object has one set of Python variables. If it has two seeds under way at once, a note of one `inject` replaces the other's. The manual says to write such a value to the judge's machine.

**What it costs.** Each process makes its own start of a user's task, and so does each that scores an attached episode. A folder costs one more create in each process, and one after each write to it.

**The tests.** `test_cached_starts.py`.
