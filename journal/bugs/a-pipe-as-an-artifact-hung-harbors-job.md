# A pipe as an artifact hung Harbor's job

**An agent that made one of the task's `artifacts` a pipe hung its trial, and so the job, for ever.
Such an artifact is now left out, and the tests run.**

**Found by.** A model that tested the clients.

**Cause.** `download` reads a lone pipe to its end, as `cp` would, and none of Harbor's limits covers the collection of artifacts.

**Fix.** The adapter refuses what is neither a file nor a folder. A process of the agent's could swap a log after that check, so the download also has a timeout of an hour.

**Cost.** One more command on the machine for each download.

**Test.** `test_harbor.py`, `is_a_pipe`.
