# Two tests met a timer

**`test_swarm.py`'s crashed manager stayed Down on amd64, and `test_fleet.py` once waited in vain for room to be given back.
Both tests now wait for a timer to pass first. Their checks are unchanged, and the second's cause is only inferred.**

**Found by** CI.

**The manager** failed every time, once a set-up ended with a sync, which moved the cut. It rejoined Raft and was Reachable, but Docker listed it as Down for ten minutes.
The leader marked it Down for a failed heartbeat 2 ms before it logged its new registration, and never marked it Ready again. That race is Docker's own. The test now reboots it once it is Down.

**The room** is compared with a reading from before the fork. That reading was taken 5 s after the previous test's forks, which is when their reservations lapse. Four more runs did not repeat the failure, and its log has no figures, so a leak is not ruled out.
The test now takes its reading after those have lapsed.

**Cost.** The second test takes 6 s longer.
