# A command ran again after a rollback and a restore

**A fleet went back in time, and a newer backup was restored into it. A retry from before all that ran its command again.
It now ends as `ResultLost`.**

**Found by** the developer who fixed [the same in a new fleet](a-command-ran-again-in-a-new-fleet.md).

**Cause.** Such a fleet keeps its id and uses its revisions again, so the retry seemed to have been first sent after the restore.
A receipt stopped it only by luck: the command line shows none, nor does a retry that goes to another host.

**Fix.** Each restore begins by drawing a token, which replies carry beside the fleet's id. A cluster refuses an unknown retry if it was restored after the token that the retry names, or the fleet does not know that token.
The cluster's owner decides, since its mirror is sure to have the restore.

The revision of the restore's mark would have needed no new key. But a fleet that is put back from one copy twice gives both restores the same revision.

**A bug in the first fix.** It kept only the latest token. A model that tested it saw a restore that had nothing to do make a new command `ResultLost`. The fleet now keeps the last 64, each with its revision.

**Cost.** A lock and about 20 bytes on each reply.

**Test.** `test_late_repeats.py: went_back, a_new_command`.
