# A running command was refused for its processor

**A command that was under way when its host came back on another processor ended as `InvalidRequest`, which says that nothing ran.
It is now `Unavailable`, and goes on after the `rebind`. This came with the fix of B2 of ee228749's list.**

**Found by** a model that tested that fix.

**How it showed.** The user rebound the cluster as advised, and sent the refused command again. Its line was in the file twice.

**Cause.** Only an open cluster's log said whether a request had begun, and this cluster could not be opened.

**Fix.** `CheckNotBegunIn` looks for the request in the recorded inputs and the checkpoint's log, which needs no processor. A call for a task that has been started is never refused so. A new request is still refused at once.

The same tester found that if the replacement has another name, calls only said that the old host did not answer. They, `drain` and `doctor` now name the signature and the `rebind`. They still wait, since the old host may return.

**Cost.** None, unless no host can run the cluster.

**Tests.** `test_amd64_hosts.py`: `waits_for_the_rebind` and `rebound_only_once`.
