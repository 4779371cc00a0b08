# A lease, and `Rollouts.keep`, pruned what the user had kept

**A renewal only puts an expiry off, and the host decides that in the write that records it.
A lease neither renews nor prunes a cluster that never expires.
`Rollouts.keep` ranks episodes as they were scored, and a lost one beats none.**

## How it showed

- After `rollout(keep=2)`, the winners took one more step. `keep(2)` pruned both, and returned two pruned losers.
- `protect()` and `expire(None)` inside a lease's block, as training.md advises, and a later `unprotect()` pruned the cluster.

## The cause

`keep` broke ties by the present number of steps, and the contest had used the number at scoring. The lease's thread set a
time to live on every cluster with its label, so it undid `expire(None)`, and cut `expire(86400)` to two minutes.

## The fix

`Rollouts` records each merit when it is made. It also ranks a cluster that is gone last, and a second `keep` cannot ask for
more than the first left.

Leaving out the clusters that have no expiry would still race with `expire(None)`. So `UpdateRequest.extend_only` has the
host keep the later of the two expiries, by the journal's clock, where never is the latest. `Lease.close` spares a cluster
that never expires, as the trainer's death would have.

A host of an earlier release ignores `extend_only`. So a lease remembers each expiry that it set. If it finds a later one, and may reach such a host, it renews that cluster once
for all of the time that seems to be left, and then leaves it alone until that nears its end by the client's own clock. A wrong clock on a host can so never stop the renewals of a cluster in use.

At first a lease asked that only of each cluster's own host, and of those that it had called. But one update renews them all, at the first one's host or any other.
The tester of the calls found that this cut a day to the lease's 18 s in a fleet that was half upgraded. Now every host that it could reach must have answered as a current one.

An `expire()` through the lease's own connection that may reach such a host waits for a renewal that is under way, and a renewal that begins meanwhile leaves that cluster out (`its_own_connections_renewal`, in `tests/test_upgrade.py`).
That was first done with one lock, so a connection's leases renewed in turn. The tester of the fixes lost 53 of 64 leases' clusters so, with a slow etcd.
Now a renewal waits for nothing (`test_a_slow_renewal_holds_up_no_other_lease`, in `tests/test_rl.py`).
An `expire()` waits only for its own clusters' leases. A tester had seen one wait for another's stuck renewal until its cluster was pruned (the test after that one).
A group that spans leases can still wait long, so a cluster is left out of at most two renewals in a row (`renewed_while_its_expiry_is_held_up`). After that, a host of an earlier release may let a renewal undo the `expire()`.

## The tests

In `tests/test_rl.py`: `test_the_winners_are_kept_though_they_have_acted_since`, `test_a_lease_shortens_no_life` and
`test_a_renewal_leaves_a_later_expiry_in_force`. `test_a_lease_is_renewed_though_its_clusters_are_being_pruned` relied on a
renewal undoing `expire(None)`. It now requires every survivor's expiry to have moved.
`test_a_lease_shortens_no_life_through_an_old_host` in `tests/test_upgrade.py` runs on a real host of 2e434e9, and so does `..._that_it_has_yet_to_call`.

## What it costs

One new field of the API, and one `List` in each `keep`. If it may reach a host of an earlier release, or one that it has not called, a longer life is lengthened by a second or two,
and is off by as much as that host's clock differs from the one that set the lease's last expiry.

## Still open

Through such a host, another connection's `expire()` that falls between a renewal's listing and its update is undone, and no fix is possible in this release.
That host's `Update` has no condition, does not say what it replaced, and makes no event of an expiry. So the lease gets the same replies whether or not the other call came, and the other client has already been answered.
To send no renewals through such a host would instead let the clusters in use expire. `test_a_lease_shortens_no_life_that_an_old_host_lengthens_during_a_renewal` shows it, and is expected to fail. Until every host is upgraded, use `protect()`.

**Closed.** The last race needed a host of an earlier build, and [fleets no longer have those](../one-protocol.md).
