# A lost cluster came back only under a new id

**After `--accept-loss` from an old disk, or after a deposed host had saved a last copy, the cluster was `DataLoss`, and at best an export.
It now comes back under its own id, with its labels, and so does a fork that has no checkpoint of its own.**

**Cause.** Only the journal could say whose a checkpoint was, and nothing could add one from a future that the journal lacked.

**Fix.** [Clusters go forward to what the hosts hold](../going-forward.md).

**Test.** `test_accepted_loss.py: caught_up_in_part`, `forks_with_no_checkpoint`, `gives_up_the_retained_past` and `may_know_better`; `test_last_copies.py: though_it_is_deposed`; `journal_notes_test.cc`.
