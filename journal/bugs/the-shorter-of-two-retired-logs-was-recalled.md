# The shorter of two retired logs was taken back

**If no member of etcd had a log left but two had retired ones, the first to call the roll took its own back, and `--accept-loss` went on without writes that the other had.
The longer is now used.**

**Found by** a model that read [the fix for retired logs](accepting-a-loss-ignored-a-retired-log.md).

**Cause.** The roll call did not tell of retired logs.

**Fix.** A member with no entry says where its retired log ends, and none takes one back while another has a longer.

**Cost.** Two more fields in the roll call's answer, for which such a member reads its retired log.

**Test.** `test_accepted_loss.py: two_retired_logs`, which failed without the fix.
