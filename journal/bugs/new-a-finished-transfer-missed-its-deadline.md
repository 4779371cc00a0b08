# A transfer that had finished missed its deadline, waiting for a digest

**A Receive now carries its client's deadline, and gives a task's end by then, with or without the digest, as an Exec does.
It came with [the digests of results](new-replays-that-are-not-checked.md). Found by a developer, by reading.**

**How it showed.** With digests slowed by `digest.slow`, `read(path, deadline=5)` of a few bytes raised `DeadlineExceeded`, and said that the host had not answered.

**Cause.** The Receive that gives a stream's end waited up to 10 s for a digest, and the host did not know the client's deadline.

**Fix.** `ReceiveRequest.deadline`, which both clients fill in as they do for other requests.

**Test.** `test_replay_checks.py: a_transfer_waits_for_its_digest`, which failed before.

**Cost.** One more field, which an earlier release ignores. Such a result is given before its digest is recorded.
