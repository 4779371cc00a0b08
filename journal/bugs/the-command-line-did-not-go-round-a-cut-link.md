# The command line did not go round a cut link

**The rest of W14 of ee228749's list. While two hosts could not reach each other, `coppice digest`, `pause` and `resume` were `Unavailable` for clusters of both.
The command line now goes to each owner itself, as [Python does](../../python/coppice/aio/shares.py).**

**Found by** a model that tested cut and slow links.

**The cause.** It ignored `owner_out_of_reach`, and only tried the whole call at each listed host in turn. So it could not reach even one cluster whose owner was not listed.

**The fix.** On that error the client lists the call's clusters. If they have one owner, it turns there. If they have several, [group_calls.cc](../../src/cli/group_calls.cc) sends each its share.

**What it costs.** Nothing while links are whole.

**What remains.** `diff` needs both clusters' pages on one host, so it waits for the link.

**The test.** `test_cut_links.py: command_line`.
