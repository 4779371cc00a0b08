# A task got another task's cached start

**A task that a program put in `rl.TASKS` passed for a bundled one, and its start was cached by its name alone. After an edit, episodes had the new prompt and the old fault.
A key now covers the task's `version`, a fingerprint of its code and values, and the environment's files.**

| a key of | fails when |
|---|---|
| the name and `version` | the user forgets to change the version, which is the usual way to edit |
| those and the source file | one function makes many tasks from its arguments |
| the fingerprint alone | `inject` reads a file |
| the digest of a fresh `create`, for the environment | it is exact, but every episode would wait for a build and an upload |

So the key has the version and the fingerprint, and a task with no version shares its start with no other object. A fingerprint that differs needlessly costs only a new start.
It is taken once for each `Task` object, or else a function that counts its calls would never find its start again.

Our first fingerprint had a rule for each kind of object, and a model that tested it found a dozen kinds that it passed over, and imports inside a function. Objects now count by what they would give to `pickle`, and what cannot be read matches nothing.

The base of a start, which has `prepare` done, was keyed by the environment's name alone. It is keyed in the same way now.

**The tests.** `test_cached_starts.py: never_gets, its_version, an_edit, until_the_task_is_edited`.
