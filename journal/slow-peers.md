# Waiting for a slow peer

**Decision:** a call for pages outlasts its limit, by up to a minute, while the host holds its lease and answers the connection's pings. A stall of 7 s used to cost a replay, and now costs 7 s.

## The problem

In [an audit under overload](checking-new-mechanisms.md#the-runs), one recovery failed three times for a page that another host had, and siblings were rebuilt by replay. A fetch gave each host 250 ms and then 4 s, and took silence for absence.
So the remedy for a busy host was more work. `tests/test_slow_peers.py` stages both cases, with a lender whose engine is stopped and with a holder whose disk does not answer. Both failed before.

| option | verdict |
|---|---|
| A longer limit | A frozen or cut-off lender would hold its siblings for that long too, where a replay takes seconds. |
| Retry the recovery from its saved progress | It does. But each try loads the cut again, and the same fetch fails the same way. |
| Wait while the host has its lease | A host that only its peers cannot reach keeps its lease for ever. |
| **Wait while it has its lease and the connection is up** | gRPC pings each second, and drops the connection after 5 s without an answer. So a frozen or cut-off host is given up at most 2 s later than before. |

The same goes for asking who has a checkpoint or a standby, where silence made a recovery start from an older cut.

The cost: a host whose disk has hung answers pings. If it alone has a page, a machine now waits until that host gives up its lease, after about 25 s, where it used to be replayed after 4.

We did not change `coppice check`. Its 315 s were spent waiting for those recoveries, and we have not staged that load again.
