# The shell's state lay in files that the guest could lose

**While /run was full, or after logind had emptied /dev/shm, `cd` was dropped in silence and `rm` ran in the home folder. A folder on a hung mount stopped every action.
The state is now kept in the episode's record.** T12, T13 and K14 of fc7e6b33's list.

**Who found it.** Testers of episodes, of a user's first tasks and of the clients (models).

**The cause.** Each shell saved its folder and variables to a file in the guest. A failed save was ignored, and a missing file was taken for a fresh boot.
The next shell entered the folder before its action, with no bound, and every save looked the folder up. A tight loop skipped saves and left no mark. A look gave no notice at all.

**The fix.** The state goes in on stdin, and a shell that reaches the end of its action reports it on stderr, from which the client takes it out. It is written with the step's record, so forks, `attach` and backups have it.

A killed shell can report nothing, so it still saves to a scratch file before each command. The record then says that the action made no report, and the next shell must find that action's number in a status file, with no mark of a missed save.
If it does not, it runs nothing and says where it is. So a lost file can cost a notice, but never sends an action elsewhere.

The shell also reports that it has entered its folder. If it times out before that, the agent is told, and the next action begins at home.

We first meant to have the client read the scratch file after a kill. That costs two more inputs, and cannot be done for an action that a deadline has cut short.

A stored episode has no state in its record, so its first action on each machine reads the old files.

**What it costs.** About 1 KiB more in each command's record, and no further call.

**The test.** `test_shell_state.py`.
