# `coppice eval` blamed the model for its own request

**A thinking model that solves the task got 0 after one step, with no error.** `coppice eval` dropped the fields that its provider wants back, and took the 400 for the model's doing.

**Cause.** Each message was rebuilt from its text and calls. The check of a refusal asked for the first turn again, which has no such field, and so was served.
Words decided other cases: "quota" in an error within a 200 made it a rate limit, and every 413 was the model's, though one provider sends a rate limit so.
The hand-written client also ignored a `Retry-After` that was a date, gave up after 7 s, and knew only `max_tokens`.

**Fix.** Requests go through OpenAI's own library. A reply's further fields are sent back. [A control of the same shape](../who-owns-an-ending.md#a-control-with-the-refused-requests-shape) decides, in all three connectors.
`max_completion_tokens` is used once `max_tokens` has been refused. Sending only the new name would leave servers that ignore it with no limit.

**Test.** `test_endings.py`: `its_control_is_refused`, and the rows `full-and-quoted` and `rate-limit*`. `test_eval.py`: `own_fields`, `does_not_recur`, `retry_after` and `limit_on_tokens`.
