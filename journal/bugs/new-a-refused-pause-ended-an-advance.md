# A pause that was refused ended an advance

**Fixed. It came with, or was missed by, the first fix of [W04](w04-calls-run-again-after-any-change.md), whose entry has the details and the cost.**

- **How it showed.** A pause with labels over the limit was refused, yet a running advance raised `Paused`.
- **The cause.** Owners ended advances before the journal had accepted the pause.
- **The fix.** It is in that entry, which also covers a refusal by a concurrent change.
- **The test.** `test_waiting_calls.py: refused_for_its_labels`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
