# A member whose disk had hung named freed checkpoints

**If a member's disk hung, and `--accept-loss` later went on from it, a protected cluster was `DataLoss`. The member wrote what the leader had sent it during the hang, and that named a checkpoint which had been freed.
A member now counts as still only once the leader sends it no more.**

**Found by** a model that tested the operator's tools.

**Cause.** [Former roots](former-roots-lived-in-a-hosts-memory.md) went by what a member had acknowledged. The leader sends up to 512 messages beyond that.

**Fix.** A member's position now includes the leader's next index for it, and whether it is being sent a snapshot. The leader is asked whenever any member is behind.

**Cost.** While a member hangs, every checkpoint that those 512 messages name is kept, until it is back or its cluster is pruned. One that is dead costs no more than before, so stop a member whose disk will not come back.

**What remains.** A new leader does not know what the last one sent. So what was sent in the second before an election can be missed. [Such a cluster is exported](an-old-survivor-named-a-freed-checkpoint.md).

**Test.** `test_accepted_loss.py: a_hung_member_has_been_sent`, which failed without the fix. The finder's script froze the member's file system, which needs root.
