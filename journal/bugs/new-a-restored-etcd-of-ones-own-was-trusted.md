# Hosts trusted a lone member that `etcdctl` had restored, unless Coppice started it

**Each check also notes how long etcd's log is. A log that has since grown by less than the revision was begun again, so the checks in that database count for nothing.**

**How it showed.** Found by a developer, by reading. A member in its first term was restored from a backup, and started by hand. It came to the same term, so h0 served it without waiting for x, which alone could have missed later writes.

**The cause.** Hosts tell a lone member's starts apart [by their terms](l18-an-old-disk-under-one-member.md). Only `coppice etcd` and `coppice up` raise the term after a restore.

**The fix.** `FindCheckBeforeRestore` in [witness.cc](../../src/tree/rollback_detector.cc). Each revision takes an entry of the log, so a member that was not restored is never taken for one.
A running host that has lost touch with etcd also checks again before it trusts the same term.

Entries that make no revision, such as grants of leases, blur the sign. It lasts until the restored member has taken as many as there were entries before the last check, and revisions since. Hosts check before they take a lease.

At first only checks of the present term were voided. A tester of this fix restarted the member until it came to the term of the backup, whose checks then passed. Now all are.

**The tests.** `test_old_etcd.py: coppice_does_not_start_its_member` and `term_of_its_backup`.

**What it costs.** The key `coppice/checked-index`, and one more call in each check of a lone member.

**A host that noticed no outage.** A tester of this fix paused a host and cut it off for the whole of such a restore. gRPC then reconnected with no call failing,
so in five runs of eight the host answered its waiting reads from the old state, in the moment before its check ended. Noting each failed call would have left that race.
Instead a check now holds only for the connection that it was made on, which cannot outlast the member's process: see `Etcd::connection` and `Witness::Trusts`.
That costs one check for each new connection. Behind a proxy that ends TLS, a host still has only the outage to go by.
`test_old_etcd.py: paused_during_a_restore` failed in two runs of three without this.
