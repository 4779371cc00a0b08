# A damaged database beside a learner kept etcd down

**If a voter's database was cut short, missing or old while another member was rejoining, its etcd ended at every start, and `--stand-in` did nothing.
The member now sets its data aside, and asks for `--stand-in` like any that has lost its disk.**

**Found by** a model that tested the operator's tools.

**Cause.** Only a rejoin replaced a database, and that needs a quorum. A member with a log never stood in.

**Fix.** If etcd ends after it has resumed and before it has served, its database is read. If that is of no use, the member is treated as one with [a damaged log](one-damaged-log-kept-etcd-down.md).
If no other log has its last entry, it names the file and says what to do.

**Cost.** None, until etcd ends as it starts.

**Test.** `test_etcd_histories.py: whose_database_is_damaged`.
