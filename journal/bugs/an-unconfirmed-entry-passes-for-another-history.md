# An unconfirmed entry passed for another history

**With one old or empty disk among three, etcd's members could wait for an operator, though no write was at risk.
Now only a committed entry that differs makes a member wait. For any other, it sets a copy of its log aside and votes. The bug came with the fix for L06.**

**Found by** `fault_sequences_test.cc`, with the sequence 1828763032.

**The cause.** `HasParted` took away the vote of any member whose last entries could not be shown to be unconfirmed. In that sequence, the other voter had compacted the proof.

**What failed.** We first excused only a compacted proof. That mended the sequence, but two more failed within 20,000.
In those, a disk with an unconfirmed entry is lost, the others go on without the entry, and an old copy of that disk comes back.
Recording where each member had got to when an era began, as we had planned, would not have helped either: that disk was never heard.

**The fix.** No rule can tell such an entry from one that another history confirmed, so none tries. `PlanCatchUp` says that it may erase a write, and the supervisor copies the member's folder to `set-aside-N` before it replaces the entry.
If it was confirmed, the host that wrote it refuses this etcd.

**What it costs.** Room for the copy, and a warning from `doctor` until it is deleted.

**The tests.** `AnUnconfirmedEntryKeepsNobodyWaiting` has the three sequences, and the random ones excuse no wait again. 2.1 million with old disks passed, and 700,000 without. Before, about one in 15,000 failed.
`test_etcd_histories.py: an_unconfirmed_entry` shows it on real members.
