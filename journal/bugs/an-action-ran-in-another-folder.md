# An action ran in another folder

**After the shell's folder was renamed or removed, the next action ran in /root with no word of that, so `rm ./*.txt` deleted the wrong file.
The shell now follows a folder that the action renamed, and says when one is gone.**

**Found by.** A model that tested the clients.

**Cause.** The saved state had `$PWD`, which a rename leaves stale, and the failure of its `cd` was hidden.

**Fix.** If `$PWD` is no longer the shell's folder, the save asks the kernel where that is. An action that has removed it is told where the next will start. If it went in any other way, the next action is not run, and is told why.
To start in a removed folder, as a real shell would, was rejected: it would have to be made again first, or else `cd ..` would lead elsewhere.

**Cost.** Two `stat` calls in each save. A step, if the folder goes between two actions.

**Test.** `test_episodes.py`, `another_folder`.
