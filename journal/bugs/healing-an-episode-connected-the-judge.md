# Healing an episode connected the judge

**After `episode.cluster.heal()` or `heal("m3")`, the policy could reach the judge's machine, and learn its secret Ethernet address.
An episode's handle now takes the defaults of `heal` from the agent's machines.** R04 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** The handle left the judge out of "all machines" for commands. `heal` sends an empty list, which the host fills in.

**The fix.** The blocking handle and asyncio's name both ends, and clear only the delays and losses of the judge's links. A probe's handle does not, since a probe that parts the judge from a machine must be able to heal that.

**What it costs.** Such a `heal` is three inputs.

**What remains.** A plain handle, as from `fleet.get` or `episode.cluster.fork`, lists the judge among its machines, and heals its links too. So does `coppice heal`.

**The test.** `test_judgement.py`, `healing_an_episode`.

[A later fix](a-loss-lifted-a-partition-for-the-judge.md) replaced this one.
