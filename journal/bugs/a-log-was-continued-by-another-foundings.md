# A log was continued by another founding's

**Two foundings with the same ids often have the same terms. Without a quorum, a member of one then appended the other's entries to its log.
It now compares the entries first, and waits if they differ. K10 of ee228749's list.**

**Who found it.** The model that mended [a disk of an earlier fleet](l14-a-disk-of-an-earlier-fleet.md), which left it open.

**The cause.** `PlanCatchUp` goes by terms. Entries were compared only before a log was given up.

**The fix.** Before it copies any, the member compares the 16 entries up to where it believes that the logs agree. A request's entry has the time at which its member started, so two foundings never have the same.

**What it costs.** One more call in a catch-up.

**What cannot be mended.** If one log ends before the other begins, and neither disk has a fleet's mark, they are just what a member that is far behind and its leader would have. Builds up to 3105860 wrote nothing else that names a founding.

**The test.** `test_etcd_histories.py: no_log_is_continued`.
