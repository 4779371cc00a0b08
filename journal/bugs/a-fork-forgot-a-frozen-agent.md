# In machine version 2, a fork forgot a frozen agent

**W11 of ee228749's list. A parent whose agent had been frozen for 16 s raised `AgentDown` for a command that timed out in its fork, and their digests then differed.
A fork's record now carries its parent's count of the stall.**

**Found by** a model that tested guests.

**The cause.** Version 2 cannot ping its agent, so [the engine counts](h19-frozen-agent-in-version-2.md) outside the cut. [A move or a recovery](new-a-move-forgot-a-stalled-agent.md) got the count back, but a fork did not.

**The fix.** The engine gives the stalls with each cut, and says whether a look is due at that very instant. They go into each child's `origin`, which is its horizon until it has one of its own.
So a child that is moved or recovered needs nothing new, and one that starts from the cut or its replica is given them before it runs.

**What it costs.** Up to 30 bytes in a child's record for each stalled agent, in version 2 only.

**What remains.** A fork of the past, an import and a restore start counting afresh. The count of a past instant is recorded nowhere, and an export of version 2 has no place for it. The first [has since been mended](a-fork-of-the-past-forgot-a-frozen-agent.md) in part.

**The test.** `test_agent_down.py: when_their_parent_does`, for a fork on each host, a moved one and a grandchild.
