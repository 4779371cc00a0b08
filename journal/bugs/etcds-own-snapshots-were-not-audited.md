# etcd's own snapshots were not audited

**etcd sends the leader's database to a running member that has fallen far behind. Damage that no checksum covers then had two votes, and would outvote the sound member.
`coppice etcd` now compares such a copy with every other member, and gives it up if one differs.**

**Cause.** Only the copies that the supervisor makes were audited. The hourly audit stops at the first member that agrees, which was the copy's source.

**Fix.** A new inode for the database, together with a higher count in etcd's metrics, shows a snapshot and not a defragmentation. On a dispute the member rejoins, and may not fall back on its own database.

**Why not always rejoin.** A member that lags is usually on a slow machine, and a rejoin would take its vote and send it the database again.

**What remains.** `coppice up` has no supervisor. Nothing on the disk says that a comparison is still due, so a restart within it forgets that.

**Test.** `test_etcd_damage.py`: `etcd_itself_sends`.
