# One flipped bit lost a result

**Fixed. It came with, or was missed by, the first fix of [H01](h01-held-results-have-no-bound.md), whose entry has the details and the cost.**

- **How it showed.** A retry got `ResultLost` after one bit of its host's disk had flipped.
- **The cause.** Output that is spilled to the store has one copy.
- **The fix.** Damaged output is recomputed by a replay, before it is sent or saved.
- **The test.** `test_held_output.py: has_damaged` and `test_result_recovery.py`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
