# An `etcd-revision` that was cut short hid old disks

**A file cut within its first number passed for the bare number that early releases wrote.
A bare number now counts only in a folder that no later release has used. L09 of ee228749's list.**

**Who found it.** A model that examined the known issues.

**How it showed.** With the file cut to one byte, a host served three old members, and a protected fork was `NotFound`.

**The cause and the fix.** The bare form has no checksum. The releases that wrote it made no `fleet-id`, so a folder with one cannot have it. A host rewrites a bare number with its checksum before the folder gets an id.

**What it costs.** A host of 207145a or ee228749 that died within half a second of its own upgrade may need the file removed by hand.

**What remains.** A bare number that was cut before the upgrade from 3105860 cannot be told from a whole one.

**The test.** `test_old_etcd.py: was_cut_short`.
