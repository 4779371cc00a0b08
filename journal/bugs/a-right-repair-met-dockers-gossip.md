# A right repair met Docker's gossip

**A repair of `wrong-key` that rebooted m2 earned 0 about one time in ten. So could any repair on Swarm that starts a replica.
The judge now waits for a machine that has yet to hear of one.**

**Found by** CI.

**Cause.** m0 missed the gossip about m2's new replica, and served only the other four until a sync about 50 s after the reboot. The judge waits 40 s. That was so in 4 of 46 forks with different delays.

**Fix.** If every request is served by a true replica, and some machine reaches them all, the probe waits up to 65 s for the others, once in a score. Of 34 forks, seven met the race, and all passed.
A longer `settle` would have changed every prompt, and slowed every failure.

**Cost.** Such a score takes about 45 more guest seconds. A machine that never learns costs 65.

**Test.** `test_tasks.py: miss_the_gossip`, which has a stand-in for the race.

CI's seed repeated neither this failure nor [`power-cut`'s](new-a-right-repair-met-dockers-timers.md). pytest's workers parse the options again, so each drew a seed of its own, and not the one that was printed. They now share it.
