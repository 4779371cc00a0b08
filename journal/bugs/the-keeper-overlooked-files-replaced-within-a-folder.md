# The keeper overlooked files that were replaced within a member's folder

**If old files took the place of those inside each running member's `member/`, and etcd then ended, `etcd-keeper` put nothing back. Confirmed writes were lost.**

**Found by** reading, and confirmed by a model that did not write the code.

**Cause.** The keeper must not undo a rescue that `up` has made. It told the two apart by missing files, or by a folder that was newer than the member's note of it. Neither shows when only the folder's contents change.

**Fix.** The keeper also holds the folder that etcd ran on. A rescue or a rejoin always makes a new one. So if the folder is the same, and the held files are not in it, nobody has saved them.

**What remains.** A file that is overwritten in place has no other copy on that machine.

**Test.** `test_etcd_files.py`: `replaced_within_those_folders`.
