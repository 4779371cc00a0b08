# An old handle reached another process of the restored cluster

**A process was started after a backup, and its cluster was pruned and restored. Its handle then named the next process that the restored cluster started,
so it read that one's output, and could kill it (of the kind of L01 in ee228749's list).**

**Who found it.** The model that mended L01, by reading. The test below reproduced it.

**The cause.** A task's id was its machine's count of commands, which a restore sets back.

**The fix.** In a restored cluster, [the id also has a tag of the life](../../src/host/api/task_ids.h). An id with another tag names only a task that was running at the fork or the restore, which the log of tasks now notes.
So `twin`, and the handle of a process that the backup has, work as before. Ids in other clusters are unchanged.

**What it costs.** One more field for each inherited task.

**What remains.** The tag has 20 bits, so two lives of one id share it about once in a million.

**The test.** `test_backup.py: a_process_of_the_pruned_cluster_is_not_one_of_the_restored`.
