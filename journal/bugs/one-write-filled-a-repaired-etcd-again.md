# One write filled a repaired etcd again

**The reference fix of `etcd-full` earned 1, and 0 once the policy had tried the write of 300 kB that the prompt asks for.
The quota now has room for some twenty such writes, and the judge makes three.** R04 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** The quota was 1 MB, so a compacted etcd had room for one large write. The judge hid that by making only one, last.

**The fix.** The fault writes 8.4 MB of history, and then sets a quota of 8 MB. Since the database is over its quota, disarming the alarm alone still mends nothing.

**What it costs.** The start writes 8.4 MB in place of about 1, and a paid score 600 kB more.

**What remains.** A policy that keeps the quota and writes 7 MB has filled etcd again, and earns 0.

**The test.** `test_task_properties.py`, `a_full_etcd`.
