# A dot in .dockerignore emptied the context

The rule `.` or `/`, after any exception, hid every file from a build.
In Docker it hides none.
No release had this bug.

- **Found by** a model that tried to break [the move to BuildKit](../the-real-buildkit.md).
- **Cause.** We repeat a rule for what is below it, which gave `./**`.
- **Fix.** A rule that names the top is not repeated.
- **Cost.** None.
- **Test.** `tests/test_builder.py: a_rule_for_the_whole_context`.
