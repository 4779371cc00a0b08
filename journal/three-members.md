# Three members of etcd, even on one machine

**Every new fleet has three members or more, `up` adds two to a folder that has one, and no host joins a lone member.
That costs `fork(48)` 0.9 ms (6.9 to 7.8), the first `up` 0.4 s (1.1 s in the worst run), and 250 MiB of disk.
One member with a check of its database is cheaper, but can only refuse to start, where three mend the damage.**

## The problem

A review of 207145a found two faults of the default, which was one member for one host, and for a deployed fleet of two machines.

- One flipped bit in a page's count of records hid a cluster's latest record. The version before it took its place, with a sound checksum, and the cluster was no longer protected.
- [L18](bugs/l18-an-old-disk-under-one-member.md): a host that joined while the others were down made writes that nobody missed on an old disk.

## What was tried

**One member, and a check of its database.** bbolt writes a page's keys just after its elements, so a wrong count shows. [The patch](experiments/one-checked-member.patch) walks the file at each start, in 45 lines,
and found the review's bit. But the fleet then stays down, since nothing has the record. And it reads no value, so it cannot see damage to a revision, or to a key that has no checksum.

**Three members.** The audit that several members already had finds the difference, and the odd one rejoins.
We took it to find any, but it compared at the audited member's own revision, so one that had lost its last writes whole passed. It now compares revisions too.

`bench/local_etcd.py`, on 32 idle cores of an AMD EPYC with ext4, three runs of each in turn. A run is 5 fleets and 300 rounds on a stepped `minimal`. Each cell is the median of the runs' medians, and their range.

| | one member, checked | three members |
|---|---|---|
| `fork(48)` from Python, ms | 6.9 (6.6 to 7.3) | 7.8 (7.3 to 8.4) |
| the slowest of 900, ms | 12.5 | 19.9 |
| `protect`, ms | 3.4 (3.2 to 3.4) | 4.1 (3.7 to 4.2) |
| `exec`, ms | 9.3 (8.7 to 9.8) | 9.7 (9.6 to 10.7) |
| first `up`, s | 0.37 (0.35 to 0.37) | 0.74 (0.65 to 1.51) |
| the slowest of 15, s | 0.43 | 2.08 |
| `up` after `down`, s | 0.51 (0.51 to 0.56) | 0.82 (0.70 to 1.05) |
| etcd when idle, cores | 0.03 | 0.08 |
| etcd's CPU in a round, ms | 14 (13 to 14) | 34 (32 to 34) |
| etcd's memory, MiB | 39 | 158 |
| etcd's disk, MiB | 124 | 372 |

Nearly all of the disk is two files of log that each member allocates whole. etcd 3.4 has no option for their size.
We left the election timeout at 1 s. A shorter one would start sooner, but members share their cores with guests, and would hold elections whenever those are busy. That was not measured.

Two changes keep the cost down. `down` kills the members, whose confirmed writes are on disk: asked to stop, the last would wait 2 s for a quorum.
And `up` resumes all three on their own disks, where it resumed two, and had the third erase its disk and rejoin.

## Fleets that have one member

They must still open, so hosts still wait for each other after that member restarts. But the set of hosts is now fixed: none joins, and none is excused.
That closes L18, and deleted the rules for hosts that had left, been deposed or been renamed. The price is that a host which is gone for good holds up each restart, until `--trust-disk` or growth.
A disk from before a host's first start under this release may still not wait for it, if an earlier release had excused it.

The host's note had two holes of its own. A damaged one counted as none: it now has two copies, and is refused if both are damaged. And with one member, a write was confirmed though the note could not be written.

## What three on one disk do not give

They bear damage to one database, or one old folder. If the whole disk is lost or goes back, they all do, and only the hosts' notes can tell. For two machines we chose two members and one, over two and two.
Four would put every write on both disks, but the loss of either machine would then stop the fleet.

A member that resumes after a power cut answers before its audit has ended. So a host compares the tree and the horizons with a second member's as it loads them.

## The tests

`test_etcd_damage.py: vanished` and `before_any_audit`, `test_old_etcd.py: no_host_joins`, `test_etcd_growth.py`, and `rollback_detector_test.cc`.
