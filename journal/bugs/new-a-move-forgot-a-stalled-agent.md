# In machine version 2, siblings with a frozen agent parted if one moved

**The engine reports each change in what it knows of stalled agents. The daemon keeps that with the horizon, and gives it back after a move or a recovery.
Found by the tester of the core.**

**How it showed.** Two stepped siblings of version 2 had a frozen agent and the same calls. One moved after 10 s. Its command ended as `AgentDown` at 35 s, and its twin's at 30.

**Cause.** That version cannot ping its agent, so [the engine watches it](h19-frozen-agent-in-version-2.md) from outside the cut. The count of 20 s began again in each engine.

**Fix.** `Timers.agent_stalls`. The horizon moves to each change, so the record is always that of the point where the cluster comes back. A look that was under way there is made again.
Putting the count in the cut would have changed that version's digests.

**Test.** `test_agent_down.py: whatever_befalls_one`, for a move and for a crash. Both fail without the fix.

**Limits.** Forks started counting afresh, until [a later fix](a-fork-forgot-a-frozen-agent.md). A crash in the moment between a look and its write to etcd loses that look, which delays `AgentDown` by a second.

**Cost.** For version 2 only, a write to etcd when an agent begins or ceases to seem stalled. The horizon's record gains two fields, which an earlier release ignores.
