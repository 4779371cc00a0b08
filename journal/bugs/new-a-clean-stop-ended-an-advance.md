# A clean stop ended an advance for good

**Fixed. It came with, or was missed by, the first fix of [W04](w04-calls-run-again-after-any-change.md), whose entry has the details and the cost.**

- **How it showed.** After `coppice down` and `up`, an advance raised `Paused` in a cluster that nobody had paused.
- **The cause.** A stopping host halts its clusters with the engine's pause, and the advance recorded that as a user's.
- **The fix.** The advance is `Unavailable` while its host stops, and its retry goes on.
- **The test.** `test_waiting_calls.py: has_stopped_cleanly`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
