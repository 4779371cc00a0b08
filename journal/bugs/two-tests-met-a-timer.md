# Two tests met a timer

**`test_swarm.py`'s crashed manager stayed Down on amd64, and `test_fleet.py` once waited in vain for room to be given back.
The first is a race in Docker, which the test now recognises. The second waits for a timer to pass first, and its cause is only inferred.**

**Found by** CI.

**The manager** failed every time, once a set-up ended with a sync, which moved the cut. It rejoined Raft and was Reachable, but Docker listed it as Down for ten minutes.
The leader marked it Down for a failed heartbeat 2 ms before it logged its new registration, and never marked it Ready again. That race is Docker's own.
Rebooting it only once it was Down passed, but a second reader judged that less strict. So the test reboots it at both moments, and checks Raft, etcd, the site and the clocks in each.
It is expected to fail only if the node is Down for a heartbeat and the leader logged its registration within 0.1 s of that.

**The room** is compared with a reading from before the fork. That reading was taken 5 s after the previous test's forks, which is when their reservations lapse. Four more runs did not repeat the failure, and its log has no figures, so a leak is not ruled out.
The test now takes its reading after those have lapsed.

**Cost.** The second test takes 6 s longer.
