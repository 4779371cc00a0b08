# Four of five erase the last copy

**Five members wait for the fifth unless an operator has chosen otherwise. The file that 3105860's `init-fleet` made unasked counts for nothing.
Even with leave, four wait if they can see that two of their disks are restored or empty.
A log that may hold a write which the others lack is renamed `set-aside-N`, and never erased.**

**How it showed.** After a power cut two of five members had old disks, and the third that had the last writes was over 10 s late. Four went on without those writes. The fifth then rejoined, and erased them.

**The cause.** The default traded a second old disk for a dead machine, unasked. Nothing checked that at most one disk was old. And a member that rejoined erased its log unread.

**The fix.**

- `init-fleet --resume-without-one` now makes the file `allow-resume-without-one`. The old file cannot be told from one that was asked for, so it only draws a warning.
  A member of 3105860 still obeys it, but must first have the other three reserve a term, and an upgraded member refuses that unless it has leave itself.
- A member that serves notes when the file system made its data's folder (`member_marks.h`). A copy that is put back was made later, and the member says so in the roll call.
- The roll call's answer gives the term of each entry. `MayHoldLostWrite` keeps a log that the others are not seen to have, if they have begun an era since its last entry, or contradict what it committed.
  Otherwise Raft replaced those entries, so nobody confirmed them. `--trust-disk` and `--accept-loss` begin an era too. A log that is damaged, or of another cluster, is always kept.
  If such a member returns while there is no quorum, it has no vote, since a leader would overwrite its log. It logs an error, and `doctor` warns until the folder is deleted.

With leave, two disks that went back as whole file systems still lose the write from the running fleet, as the option's description says. The four disks are then exactly those of a fleet that never made the write. The folder that has it is kept.

**The tests.** `test_power_cut.py: four_wait_for_the_fifth` (two cases), `does_not_help` and `gets_five_members`; `test_etcd_disks.py: four_went_on_without`; `election_state_test.cc: ALogIsKept...`.

**What it costs.** By default a fleet of five stays down after a power cut while any member's machine does. An operator who did ask 3105860 for the option must rename the file. Each member's folder gains the file `data-birth`, and the roll call two fields.
A log that is set aside takes its room until it is deleted, and may have held nothing that was confirmed. A rejoin calls the roll, which takes 5 s if a machine is silent.

Found by the review of commit 3105860 that covered what the documents already admitted.
