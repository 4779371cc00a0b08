# Two tests met a timer

**`test_swarm.py`'s crashed manager stayed Down on amd64, and `test_fleet.py` once waited in vain for room to be given back.
The first is a race in Docker, which the test now recognises. The second compared with a reading that could count passing work, and now requires the exact bytes.**

**Found by** CI.

**The manager** failed every time, once a set-up ended with a sync, which moved the cut. It rejoined Raft and was Reachable, but Docker listed it as Down for ten minutes.
The leader marked it Down for a failed heartbeat 2 ms before it logged its new registration, and never marked it Ready again. That race is Docker's own.
Rebooting it only once it was Down passed, but a second reader judged that less strict. So the test reboots it at both moments, and checks Raft, etcd, the site and the clocks in each.
The early case is expected to fail only if the node is Down for a heartbeat and the leader logged its registration within 0.1 s of that.
It cannot require the race, whose timing depends on how the environment booted.

**The room** was compared with a reading from before the fork, taken just after the previous test's forks were pruned. The failure's log has no figures.
The first guess was that their reservations were lapsing, and the test slept for 6 s. Repeating those forks and prunes about 140 times showed no such reservation, and no leak: every host came back to zero within a second.
But on two cores, a quarter of the readings taken 0.3 s after the prune had one to three times 320 KiB, which is the room of a cluster that is loaded and does not run. A reading that counts one is never met again, and no sleep rules that out.
This test and `refused_only_when_the_whole_fleet_is_full` now require exactly the base's 40 MiB, before and after. So a leak by an earlier test fails the first too.

**Cost.** None.
