# Two damaged logs of five kept etcd down

**If two members of five had a flipped bit in their logs at a restart, etcd waited for an operator, though the three sound logs had all their entries.
Both logs are now set aside.**

**Found by** a model that tested the operator's tools.

**Cause.** A damaged log was given up only after every other member had told of its own, which the other damaged one could not.

**Fix.** Most members are enough. The proof is as before (`CanDoWithout`): the longest of their logs has the damaged one's last entry, and every quorum included one of them. The roll call that follows still hears from all.

**Cost.** None.

**Test.** `test_etcd_disks.py: two_damaged_logs_of_five`, with supervisors and under `up`. Both failed without the fix.
