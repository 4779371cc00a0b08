# `exec` dropped input that was piped through sudo

**`slow-producer | runuser -u USER -- coppice exec … 'cat >f'` on a stepped cluster emptied the file and exited with 0.
Where the ancestors' files are hidden, a pipeline is now told by the tree of processes.**

**Found by** a model that tested files and builds, as it tried to break the fix for piped input.

**The cause.** An ancestor whose /proc/PID/fd could not be read was taken for sshd, and a process with no visible parent for a container's first.

**The fix.** Parents, sessions and command lines are public. Input is waited for if a shell has started the process, or an ancestor in its session, beside an earlier one that still runs. Process groups would not do, since `timeout` makes its own.
At the top of a pid namespace it is waited for if the session began outside, which a container's runtime never leaves so.

**What it costs.** A scan of /proc, only under such a wrapper. Under one, a script with a background job or a bare `unshare -pf` waits for a silent pipe that it has only inherited, and after 5 s says to give `-n`.

**The tests.** `test_piped_input.py: hides_the_shell, outside_the_session`.
