# A diff met the same lost page for ever

**A diff that meets a lost page in a copy replays both of its cuts from the journal, and compares those.**

**How it showed.** A stepped cluster had been recovered from a standby, whose host then lost its disk with pages unsent. `diff` with a cluster on another host was `Unavailable` until something else made
the first one touch such a page, and each attempt had the sound cluster recovered. Found by a tester of the core.

**Cause.** The page was missed in a copy: a borrowed cut, or the one that lists files. The cluster itself was never told, so each retry got the same cut.

**Fix.** `Diff` in `inspect.cc`.

**Test.** `test_standbys.py: can_be_compared`. It fails without the fix. No test has the listing of files meet the page, which was seen once.

**Cost.** Each diff of such a cluster takes two replays, until that cluster is recovered.
