# A host that was cut off from etcd showed a stale tree, and its streams of events fell silent

**The web page's tree and a stream of events now fail as `UNAVAILABLE` at such a host, as `List` does, and their clients go to another.**
Found by the tester of the clients.

**How it showed.** One host of four lost etcd, and clients still reached it. For as long as that lasted, its page showed pruned clusters as live, with no banner.
`events()` told of no change and raised nothing.

**The cause.** Both were served from the host's mirror of etcd, with no look at whether that was current.

**The fix.** `/tree` catches up first. The host looks at the journal's health each second. While that is bad, it ends its idle streams and begins no new one.
At first each stream had a timer of its own, and the 12,288 of `test_request_limits.py` then took all of the loop's time.
Python then finds a host that can answer `List`, since the one that is cut off still answers `Hosts`. `/metrics` and `/targets` go on answering without etcd, as monitoring needs.

**The tests.** `test_event_gaps.py: cut_off_from_etcd` (two) and `reaches_etcd`. All three fail without the fix.

**What it costs.** One read of etcd a second for each open page. If all of etcd is down for longer than a client's patience, `events()` and `coppice events` now fail like any other call, where they waited.
Pass the last event's revision to carry on.
