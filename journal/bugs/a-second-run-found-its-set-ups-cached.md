# A second run with the same seed found its set-ups cached

**Two tests failed in CI on a commit whose code had just passed a whole run. One looked like an offline cluster that got an answer.
Both had named a set-up from the seed so that no cache would have it, and CI's seed was a hash of the code.**

CI found it, as X3. The line that failed was not the offline cluster's. It was the first `create`, which should have met a server's 503, and was served from the cache of the earlier run.
Running `test_downloads.py -k offline_cluster_replays` and `test_users.py -k recordings_are_each` twice with `--seed=5` passed and then failed both, with CI's messages.

Three things changed.

- Those names are now a `uuid4`.
- CI draws its seed at random again. A seed that follows the code makes the official run repeat the developer's draws, which hides what other draws would find.
- The product was at fault too: [a cached set-up outlived its recording](a-cached-set-up-outlived-its-recording.md).

## The suite keeps what it has booted

In another run, X1, `kubernetes` was evicted from the shared cache between its boot and its tests. A host evicts only an environment whose lock it can take, so the suite now holds the lock of each that it boots.
`test_suite.py -k locked_in_the_cache` checks that.
