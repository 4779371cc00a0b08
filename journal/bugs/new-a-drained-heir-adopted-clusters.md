# A host whose drain had finished could still inherit clusters

**Every transaction that gives a cluster another owner fails if that host is drained.**

**How it showed.** Found by a developer, by reading, and then shown in the journal alone: an adoption whose heir had been drained since it was chosen went through. That host would run the clusters for good,
though its operator had been told that it could be switched off.

**The cause.** [The check for forks and moves](new-a-held-up-fork-landed-on-a-drained-host.md) was missing from adoptions, and from moves off a host that is too old.

**The fix.** It is now in `Transfer`, which all of them use. The next round of the failover chooses another heir.

**The test.** `writer_test.cc: AnHeirThatWasDrained`.

**What it costs.** One more comparison. A failover that meets a drain in this way takes one more round.
