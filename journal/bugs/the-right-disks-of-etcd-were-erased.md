# etcd's right disks were erased when they were put back

**Members that resumed twice from the same disks came to the same terms, so the right log passed for part of the wrong one, and was deleted.
Each resumption now begins a random era of terms, and entries are compared before a log is erased. L06 of ee228749's list.**

**Who found it.** A model that tested the tree journal and etcd.

**How it showed.** All members came up on copies, and hosts refused them. An operator put the right disks back one at a time. Each member rejoined, and no file had the confirmed forks any more.

**The cause.** `MayHoldLostWrite` assumed, as Raft does, that a term has one history.

**The fix.** A log is erased only if the others have its last entry's term there, or a later leader of the same era. Where they still have its last entries, those are compared too, which covers foundings from one image.
Without a quorum, a member whose log has parted from the longest waits, and says why. Comparing entries alone would have set aside the log of every member that was away for long. Terms from the clock would repeat when it goes back.

**What it costs.** Terms are large numbers. An old disk from before a resumption that the others' logs no longer reach is set aside, and `doctor` warns of it.

**What remains.** Disks that are put back one at a time are kept, but not served until the operator moves them into place. Two histories draw one era about once in 10,000 times.

**The tests.** `test_etcd_histories.py`, and `fault_sequences_test.cc`.
