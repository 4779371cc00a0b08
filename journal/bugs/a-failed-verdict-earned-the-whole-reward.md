# A failed verdict earned the whole reward

**A goal that gave `{"success": False}` or 0.05 was met, since Python calls those true. A start that met its goals untouched paid 1 for nothing.
Both are now errors that say what to write.**

**Who found it.** A model that ported a public benchmark's problems, whose oracles all give such a mapping.

**Verdicts.** `verdicts.py` lists what may count as true, and refuses the rest. A list of what to refuse would have missed `(False, "why")`, `"FAIL"` and a dataclass.
It applies to watches, audits, `requires` and the parts of `all_of` too. `rl.graded` pays a fraction. Three bundled probes gave such values, and now give booleans.

**The price.** A goal that gave a count, a text or a file's bytes, and meant it as true, must now say `> 0` or `bool(...)`.

**Starts.** One look at the start would miss a fault that heals within the time to settle, such as a deleted pod. It would also refuse a fault that needs a second to show.
So `rl.start` runs the whole judge on a user's task, once for each start that it makes, unless the task is `healthy`. A start that meets only some goals is taken, since one goal may be to keep something working.

**The tests.** `test_verdicts.py`.
