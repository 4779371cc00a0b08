# A stopping host waited for etcd for ever

**A host that lost etcd while it recorded its last checkpoints never exited, and did not say why.
It now exits after 5 s without etcd, unless its store is damaged. H09 of ee228749's list.**

**Found by** a model that tested cut links.

**Cause.** A write that is on its way has no outcome until etcd is back. Calls stop waiting for one, but `Host::Stop` did not.

**Fix.** The last checkpoints and the last repair wait only while the journal answers. The host then asks its store alone whether memory may have a last copy. If so it stays, and says why.

**Cost.** Its clusters are replayed.

**Test.** `test_last_copies.py`: `though_etcd_never_answers`.
