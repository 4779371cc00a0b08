# A server's outage was scored

**A failed download was told only to the next `exec`, and some outages were recorded as a broken address. So episodes earned 0 for a server's fault.
The failure is now a fact in the cut, and the origin that is tested is the one that failed.**

A tester of the clients (a model) found eight ways.

| how it showed | cause | fix |
|---|---|---|
| A probe that used `exchange` or `start().wait()` gave 0. So did Inspect after a `read_file`, and Inspect and Harbor after a time limit. | The failure was handed to one command, and was lost if none came or its client gave up. | Once an agent acts, the gateway's state keeps it. `status().outside_failed` gives it, and judges and adapters ask. |
| `rl.attach`, a fork of the past and an import forgot it. | It was in the log of tasks, which those lack. | The same. |
| After a host's crash, an earlier command's repeat failed, and the next command did not. | A replay noted all of a part's inputs before any of its outputs. | A failure ends its part, and is noted after that. |
| Under a wildcard, the outage of a redirect's target, or of a host whose addresses all have queries, was recorded as 502. | Only the request's own origin could have a control, and only an address with no query. | Every host on the way to an answer has that answer as its control. |
| An address that had once given 502 got a whole outage as its answer. | The same status again was taken with no test. | It is tested, without waiting out the 30 s. |

A tester of these fixes (a model) found two faults in them. A served server's failure did not set the bit. And a control counted although its redirect no longer led to the host under test. Both are mended.

The state has one bit, and no reason, since a reason could differ between hosts and so part siblings.

## The tests

`tests/test_download_outages.py`. Each of its cases failed without its fix.
`test_downloads.py -k refusal_stays` had required that a repeated 500 be taken after one request. It now requires the request, the control and the request again.

## What it costs

An address that keeps giving 5xx costs each new group three requests in place of one.
