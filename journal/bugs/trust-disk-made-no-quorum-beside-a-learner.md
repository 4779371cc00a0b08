# `--trust-disk` made no quorum beside a learner

**If one machine of three died while another member was rejoining, `--trust-disk` never brought etcd back.
The surviving voter now takes the vote from the dead one, and the third member rejoins it.**

**Found by** a model that tested the operator's tools.

**Cause.** There are then two voters, and one is gone. The option only skipped the roll call. The first fix only made the members say so.

**Fix.** Every write needed both voters, so the survivor has them all. It appends the other's removal to its log, in a new era, and commits the whole log (`FindVoterToRemove`, `AppendEtcdRemoval`).
etcd's `--force-new-cluster` does much the same, but drops the entries that it does not know to be committed, which may have been confirmed.
The survivor must hear the third member. Otherwise two voters that were only cut off from each other could both go on.

**Cost.** Until the third member has caught up, a write is on one disk. If two machines of five die while a third member rejoins, a stand-in is still needed.

**Test.** `test_etcd_histories.py: a_trusted_voter_and_learner`, which was expected to fail, and `election_state_test.cc: OneOfTwoVoters`.
