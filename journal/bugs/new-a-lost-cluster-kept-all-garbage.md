# A restarted host freed nothing while some cluster was lost

**The packs that a host finds at its start are unpinned once it can read every branch of each object that is whole nowhere. Marking then keeps what is left of those.
If a manifest or a branch is lost too, they stay pinned. That is open, and deliberate. Found by a developer, by reading.**

**How it showed.** With one pack of some cluster's pages missing, pruning other clusters gave back no disk that they had taken before the restart.

**Cause.** [The fix of L10](l10-pack-unseen-at-start.md) pins all until every named object is whole on some host, since a missing pack may hold the branches that lead to the others. It did so even if only pages were missing.

**Fix.** `Store::CanReadAllBranches`, which `StoreKeeper::UnpinIfAccountedFor` asks of each such object.

**Test.** `test_repairs.py: though_a_cluster_is_lost`. Its first case fails without the fix, and its second is expected to fail.

**What is left.** A lost branch may name any blob that the host started with. Nothing on the disk says which, so freeing any could lose a cluster that the missing pack would have brought back.
No rule can do better. Blobs are shared by content, so even a page that only a pruned cluster is seen to name may be the lost one's too. Take two stores that differ only in whether the missing pack names that page:
without the pack they are the same bytes, and in one of them to free the page loses data. A second copy of every branch would make the case rarer, but can be lost as well.

**Cost.** The branches of such an object are read once, or up to the first that is missing every 5 s.
