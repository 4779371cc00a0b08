# Siblings parted across the upgrade

**Stepped siblings that ee228749 forked during a streamed command differed after a crash and the upgrade, if only one had a checkpoint.
The command ran to its end in the other alone.
Only a command that this release started now goes on in forks without its reader.**

**Found by** a model that tested the operator's tools.

**Cause.** This release frees such a command when a fork inherits it. It did so too when it rebuilt an earlier release's fork from the parent, whereas a sibling that had been saved kept no sign that the command was attached.

**Fix.** The input that starts the command says so, in `goes_on_in_forks`. The choice is then recorded once, before any fork, and no route to a sibling can differ.

**Cost.** One field in the input and in the task log, which no guest sees. A command that was started before the upgrade waits for a reader in forks, as it did then.

**Test.** `task_log_test.cc`: `AForkFreesNoCommandThatAnEarlierReleaseStarted`.
