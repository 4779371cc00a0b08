# A host that held one renewal cost leases their clusters

**Each renewal begins on time, whether or not the last has ended, and prefers a host that holds none of that lease's others.**
With a `ttl` of 4 s and one host cut off from etcd, expiries had lapsed by up to 5 s. They now stay at least 2.7 s ahead.

## How it showed
A tester of the fixes saw a lease lose its cluster when the host of another lease's cluster was cut off from etcd. The two shared a connection.
A developer then lost clusters so with a `ttl` of 2 and of 4 s, and saw expiries lapse beside a frozen host.

## The cause
A renewal lists the lease's clusters at the host that last answered the connection, and updates them all at the first one's owner. A host that is cut off
or frozen holds either call for 4 to 8 s before it fails, and the next renewal began only after that. Any other host could have served both.

## The fix
[lease.py](../../python/coppice/lease.py) gives each renewal a thread, up to six at once, and [hedging.py](../../python/coppice/hedging.py) counts their calls at each host.
A timeout on each call would instead have failed every renewal while etcd is slow.

## The test
`test_a_host_that_holds_a_renewal_holds_up_no_later_one` in `tests/test_leases.py`, for each of the two calls.

## What it costs
A short-lived thread for each renewal. While the whole fleet is slow or down, a lease has up to six renewals waiting, where it had one.
