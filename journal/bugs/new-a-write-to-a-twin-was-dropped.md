# A write to a twin whose input was closed vanished

**Fixed. It came with, or was missed by, the first fix of [W06](w06-a-process-lost-bytes-after-an-interrupted-call.md), whose entry has the details and the cost.**

- **How it showed.** `write` on a `Process`'s twin in a later fork succeeded, and the data never arrived.
- **The cause.** Only the `Process` that had closed the input knew of it.
- **The fix.** The host refuses bytes past the end of a closed input.
- **The test.** `test_a_twin_takes_no_input_if_that_was_closed_before_the_cut`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
