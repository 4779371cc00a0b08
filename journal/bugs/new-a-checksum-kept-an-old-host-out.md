# A checksum kept a host of an earlier release from joining again

**The record of such a host is never given a checksum.**
Found by the tester of etcd. It came with the fix of [W10](w10-a-flipped-bit-in-a-database.md).

**How it showed.** In a rolling upgrade, an earlier host that had been paused for 12 s exited, saying that another process had taken its name.

**The cause.** A deposed host compares its record with the one that it wrote. A newer host had written it again, to adopt its clusters or to upgrade it, and the earlier build kept the checksum as an unknown field.

**The test.** `test_upgrade.py: the_last_old_host`.

**What it costs.** The field `Host.knows_checksums`. While an earlier host's record remains, each start of a host has etcd read through once for records without checksums.
