# A time to live ran slow with etcd

**While each write to etcd took 0.8 s, the clock of times to live ran at a third of its pace, so 8 s took 23 s.
The clock now keeps its pace. A time to live still ends late by the time of several writes, however long it is.**

**Cause.** A new time to live is measured from a clock that is behind, so it is given some slack, and a tick may count no more than that slack. The slack was always 500 ms.

**Fix.** Each tick announces the slack for the next, from the quicker of its host's last two commits. One slow commit is an outage, and still counts for nothing.

| option | verdict |
|---|---|
| Count a whole tick that commits at its first attempt, and prune a tick later | A time to live that begins during one slow commit, among quick ones, would end early. That prunes a cluster whose lease was renewed in time. |
| Announce the slack | Chosen. No time to live can end early, whatever the commits take. |

**What remains.** The first three slow ticks lose time, and the slack, the last tick and the prune each add to the delay. So `test_slow_etcd.py`, which allows 3 s, is still expected to fail.

**Tests.** `journal_test.cc`: `KeepsUpWithSlowCommits` and `EndsEarlyWithSlowCommits`.
