# Results were dropped while their call was fetching others

**A result that a client has been told to fetch is kept until it is sent, or for the usual ten minutes, whatever the cluster's cap.
Found by the tester of results.**

**How it showed.** Five machines wrote 80 MB each for one call, while another client took a large reply slowly. The call was never interrupted, and got RESULT_LOST for two of them.

**Cause.** The client fetches such results one after another. Beyond a cluster's cap of 256 MiB, each was spared for only 30 s after it had been asked for.
Since [replies queue for memory](h01-held-results-have-no-bound.md), one Receive can wait for minutes. A slow link had the same effect before.

**Fix.** `TaskLog::LimitResults` passes over them. Renewing the others at each Receive would not do, since a group's results are on several hosts.

**Test.** `task_log_test.cc: ResultsOverTheCapAreKeptWhileAClientFetchesThem`, which had expected the 30 s, and `AResultThatItsClientNeverFetches`.

**Cost.** The output of a client that dies while it fetches stays for ten minutes, most of it in the store. The host's bounds on held output still apply.
