# `--trust-disk` copied a database with no audit

**A member that was far behind, and was started with `--trust-disk`, took the leader's damaged database. The damage then had two votes, and replaced the sound copy.
It now audits what it copies, as any other member does.**

**Found by** a model that tested the operator's tools.

**Cause.** The option skipped the roll call and the catching up that follows it, so etcd itself sent the snapshot.

**Fix.** A trusted voter that needs a snapshot first takes it through `CopyAuditedSnapshot`, from the members that it hears.

**Cost.** It waits if the only database on offer fails its checksums, or if two differ. With only one to hear, damage that no checksum covers is still copied.

**Test.** `test_etcd_damage.py: a_trusted_member_that_is_far_behind`, which failed without the fix.
