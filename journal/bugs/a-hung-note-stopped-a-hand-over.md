# A hung `etcd-revision` stopped a hand-over

**If writes to its `etcd-revision` file hung, a host handed nothing over at SIGTERM, and its clusters failed over about 25 s later.
Beside several members of etcd, a transaction now waits a second at most for that file.**

**Found by** the model that wrote the hand-over.

**Cause.** The journal's writer wrote the file itself, after each transaction. It went on if the write failed, but not if it hung.

**Fix.** A thread of its own writes the file. The writer waits for it, so a host that is killed has still noted all that it confirmed. After a second it goes on with what it has in memory, and waits no more until the disk has answered.
With one member the file is the only witness, and the writer waits as before.

**Cost.** Two wake-ups of a thread for each transaction, on the path of a fork and of a command.

**Test.** `test_handover.py: whose_note_of_etcd_hangs`, which was expected to fail.
