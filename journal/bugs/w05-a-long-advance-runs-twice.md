# A long advance ran twice, and a connection that was given up ended as if complete

**An advance's mark is kept while its call is open, and for ten minutes afterwards.
A forwarded connection that its host gives up ends with the error CANCELLED, so its reader gets a reset.
The relays reset on any end but exit code 0, which covers hosts of earlier releases.**

**How it showed.** An `advance` had run for eleven minutes when its connection broke, or its cluster moved. The history then had two marks for one call,
and the cluster ran the whole duration again. And a reader that rested for eleven minutes got 4 of 60 MB through a forwarded port, and then an orderly end of file.

**Cause.** The task log kept a request for as long as it had a task, and an advance has none. The host cancelled an unattended connection with no
reason, which reads as exit code 137 and no error, and the relays looked only for an error.

**Fix.** The first is mended by the rule of [a request that is still unanswered](w03-a-finished-member-forgets-its-request.md). For the second, the
`cancel` input says that the client had gone, and both relays also look at the exit code.

**Tests.** `test_retention.py: outlasts_the_retention`, which fails with the planted bug `host.forget_the_unanswered`, and
`test_retention.py: gives_up_is_reset`, which failed with the host's reason and the relays' check taken out.

**Cost.** None in speed. The `cancel` input of such a connection has a reason, in a field that earlier releases know.

Found by the review of commit 3105860 that covered the API and the clients, and the one that covered the fleet.
