# A backup was lost with both its indexes

**Without `index` and `index.copy`, nothing said which of a backup's manifests were clusters, though every pack was whole.
The packs now have the index too, and `restore --salvage` finds it there.**

**Who found it.** The model that [added the copy](a-backup-was-lost-with-its-index.md), which left it open.

**The fix.** After its collection, a backup stores the index as a string. It comes last so that a full disk can still be pruned. A restore that can read neither file looks through the newest packs' manifests for it.

Restoring every manifest that looks like a cluster would need no new format. But it would bring back superseded states too, with no ids, labels or settings to tell them by.

**What it costs.** One small pack for each backup, which the next deletes. Earlier releases take it for garbage.

**What remains.** A folder that ee228749 wrote has one index until its next backup.

**The test.** `test_backup_keeping.py: packs_alone`.
