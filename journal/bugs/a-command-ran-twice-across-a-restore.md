# A command ran twice across a restore

**A backup was taken while a command ran, and restored before the client's own retry arrived. The retry ran the command again.
It now ends as `ResultLost`.**

**Who found it.** A model that checked a record of clients' calls against the promises.

**The cause.** A restored cluster keeps no request ids, and its log said that it had forgotten none.

**The fix.** A cluster's life is the revision of its restore. `CheckNotForgotten` refuses an unknown request that is a retry, and was first sent before that.
A first attempt is let through: its revision may be 10 s old, so a new command just after a restore would otherwise be refused.

**Later.** It could still [run again in a new fleet](a-command-ran-again-in-a-new-fleet.md).

**The cost.** Such a retry is refused even if its first attempt never arrived.

**The test.** `test_late_repeats.py: a_restored_backup`.
