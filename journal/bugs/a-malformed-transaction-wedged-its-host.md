# A malformed transaction wedged its host for ever

**In a fleet that knew of over 64 hosts, one plan put a key that another deleted, and both went into one transaction. etcd refused it, and the host sent it again every 20 ms while it kept its lease.
Such plans are now kept apart, a refusal is final, and a host that alone cannot write gives up its clusters. This is H01 of fc7e6b33's list.**

**Found by** a tester of limits (a model), with moves beside routine standbys.

**Cause.** `Collide` compared only puts with puts. And the writer took every error of etcd's for one that may pass.

**Fix.** There are three layers.

1. `Collide` compares puts with deleted ranges. A plan is also compared with the queued inputs, which it never was. Making a cluster cold deletes its horizon, so that could have wedged a fleet of any size.
   The same check keeps a queued horizon from overriding a plan's own, and a large horizon from taking a large plan past etcd's 1.5 MiB.
2. If etcd answers INVALID_ARGUMENT, the plans are sent one at a time, and the one that is refused again fails. Its caller hears that only after the next commit, which voids any earlier attempt.
   If inputs alone are refused, the host restarts, since its clusters have run past them.
3. A transaction may also fail for a reason that nobody has foreseen, such as a link that drops large packets. After 5 s the host follows each failure with a write that changes nothing.
   If etcd takes those for 3 s, the host stops renewing its lease. A full or absent etcd refuses them too, so an outage moves no cluster.

**Cost.** A plan that collides waits for one more transaction.

**Tests.** `RefusalTest` and `ShutOutTest` in `turns_test.cc`. The restart for refused inputs has no test.
