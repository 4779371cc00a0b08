# A reseed waited for the agent, or was lost with it

**W04 of ee228749's list. Siblings forked with `reseed=True` during a boot made the same keys in early services. After `kill -9 -1` they drew the same bytes for minutes.
The guest now takes a reseed from its entropy device whenever it may have missed the message.**

**Found by** a model that tested guests.

**The cause.** Only the agent rekeyed the kernel. During a boot the host keeps the seed until an agent greets it. While an agent is dead the host sends the seed, and the next agent discards it.

**The fix.** A reseed has always changed the entropy device too. The standby, which init starts before systemd, rekeys from that device every 2 ms until the agent runs. Each agent does so once, when it is welcomed. The host's side is unchanged, so this holds in every machine version.

**What it costs.** Some 500 wake-ups for each guest second of a boot. Nothing on the path of a fork.

**What remained.** A process that outlived a killed agent drew the old bytes until the next agent started, and so did any while root had the agent frozen. [Machine version 5](a-reseed-needed-a-running-agent.md) closes that gap.

**The test.** `test_across_boots.py`.
