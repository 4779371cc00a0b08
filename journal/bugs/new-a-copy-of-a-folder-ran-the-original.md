# `up` and `down` in a copy of a folder acted on the original

**A process's file now says where it was written. While the original is still there, a copy of it names no process, and `up` refuses the copy.**
Found by the tester of operations.

**How it showed.** A running fleet's folder was copied. `up` in the copy started nothing, and said that the fleet was up, so a prune there pruned the original's cluster. `down` there stopped the original.

**The cause.** `run/*.pid` was copied too, and its processes were alive.

**The fix.** The file's second line is its path. We did not use its inode, which some file systems renumber: a fleet would then lose track of its own processes. A folder that was moved, or is reached by a link, keeps them.

**The test.** `test_fleet_folders.py: in_a_copy` and `under_another_path`.

**What it costs.** One line, which earlier builds ignore. A copy's `endpoints` are still the original's, so other commands reach that, as from a client's copy.
