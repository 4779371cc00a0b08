# A right of way never ended

**The first form of [L08's fix](a-starved-request-undid-a-later-one.md) let a slow client take turn after turn. Another's `protect` waited behind it until the cluster had expired.
A request now waits only for the turn that it found, and not at all if it keeps a cluster from expiring.** No release had this bug.

**Found by** a model that tried to break that fix.

**The cause.** Renewals and requests through other hosts do not give way, so they kept overtaking the slow client. Its next turn began as the last one ended, before any waiter ran.

Turns also doubled with each overtaking, so under plain contention a request that had been served by another host left one of 32 s behind. Their length now comes from the measured round trip.

The same model showed that hosts of ee228749 no longer had the order of what they passed on checked, since that header had gained a field. The protocol number is now 3, so the two builds do not serve together.

**The cost.** A slow client can be overtaken more often.

**The tests.** The last two of `test_overtaken_requests.py`.
