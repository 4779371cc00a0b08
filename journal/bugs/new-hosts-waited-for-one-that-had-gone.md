# Hosts waited for ever for one that had gone for good

**After a lone member of etcd restarts, hosts no longer wait for one that was drained and stopped, or was seen to be down while it owned no cluster. Nor do they wait for a renamed host's former name.**
The wait came with the fix of [L18](l18-an-old-disk-under-one-member.md). Found by a developer, by reading.

**How it showed.** A second host was drained and switched off. At the next `coppice up`, however much later, no host served, so none could be asked to remove it.

**The cause.** Only a host that was removed, or whose clusters were adopted, was excused. One that owns nothing is never deposed.

**The fix.** A drained host deletes its key `checked/NAME` as it stops. A serving host does that for any other that owns nothing, once its lease has lapsed. One key is always left.
A host can write nothing without its key, and to put it back is now a signed write that the others remember. So they refuse a disk from before it returned, on which they would not wait for it.
The file `etcd-revision` names the host that wrote it, so a renamed host checks for its former name too. A host waits before it listens, so no client's call waits with it, and `coppice up` shows what it waits for.

**What remains.** Any other host that stopped within seconds of etcd is still waited for. A fleet that comes back without it looks exactly like one on an old disk whose only witness is down. `--trust-disk` ends that wait.

**The tests.** `test_old_etcd.py`: `has_gone_and_owns_nothing`, `is_renamed` and `misses_the_return`.

**What it costs.** With one member, a backup from before a host joined is refused, though no client may have written since. While a host is down, one read of etcd a second.
