# The command line did not go round a cut link

**If the only host in `endpoints` could not reach a cluster's owner, `coppice fork`, `export`, `capture` and `check` failed, though the client reached other hosts.
They now turn to those.**

**Found by** a model that tested the operator's tools.

**Cause.** The first three did not tell the client which cluster they were about, so it could not go to the owner. And the hosts that it had learned of were tried only if no listed one was connected.

**Fix.** They tell it. A call about no cluster tries the learned hosts when a listed one says that another is out of its reach.

**Cost.** None.

**Test.** `test_cut_links.py: the_command_line_goes_round`.
