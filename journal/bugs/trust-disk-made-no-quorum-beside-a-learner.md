# `--trust-disk` made no quorum beside a learner

**If one machine of three died while another member was rejoining, `--trust-disk` never brought etcd back, and nothing said why.
The members now say so, and name the remedy. They still cannot go on without the dead machine's address.**

**Who found it.** A model that tested the operator's tools.

**The cause.** There are then two voters, and one is gone. The option only skips the roll call.

**What was done.** A member that is given the option waits, with a message in its log and in `doctor`, until those that answer have most votes.

**What is open.** The survivor could be made the only voter. etcd's `--force-new-cluster` does that, but drops the entries that it does not know to be committed, which may have been confirmed. We did not try to write that change into its log ourselves.

**The test.** `test_etcd_histories.py: too_few_voters`.
