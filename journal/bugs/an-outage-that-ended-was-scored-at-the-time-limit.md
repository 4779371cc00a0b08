# An outage that had ended was scored at the time limit

**If a provider was silent for most of Inspect's or verifiers' limit on wall time, and then came back, the model earned 0 for running out of time.
Such an episode now has no reward.** It is what remained of [an earlier bug](a-silent-provider-was-scored-at-the-time-limit.md).

**Found by.** A model that tested the clients.

**Cause.** Only the last request was judged, and against the longest before it. So an outage also hid a second one.

**Fix.** When the limit passes, requests that took over 5 s and three times the median count as lost for the excess. If that makes over half of the time, there is no reward, as when a cluster waits so long for a core.
A first version voided a model that was always slow, since the request that the limit cut off set the median, and one that thought long in one turn. A model that tried to break it showed both.
Only whole replies now set the median, and one with more tokens than usual is allowed as much more time.

**Cost.** If a provider does not count a reply's tokens, long thought looks like an outage.

**Test.** `outage_that_has_ended` in `test_endings.py` and `test_time_limits.py`, and `who_used_up_the_time` in the second.
