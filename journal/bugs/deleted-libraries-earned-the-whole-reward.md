# Deleted libraries earned the whole reward

**A repair earned 1 beside deleted libraries, a closed /usr/bin, a backdated change to a program, or a mesh that carried only pings.
Each is now damage.** It is what remained of R04 of ee228749's list.

**Who found it.** A model that tried to break the fixes of rewards.

**The cause.** The probe listed a few folders, and dropped the folders' own lines. Of a time of change it kept only whether that was after the judge's boot, by a clock that the policy can set. The mesh was tried only by ping.

**The fix.** A task's preparation keeps each machine's own list of its programs and /usr/lib on the judge's machine, with exact times. A look hashes the list in the guest, and fetches it only if the hash differs.
Putting the list in the baseline would have made every stored episode of an earlier release look damaged. Those are compared with the judge's own files, and only a time within the environment's set-up is excused.
The pings are now large, and each machine also sends a large packet by TCP to each member of etcd.
Our first try sent TCP and UDP to a secret port of every machine. That paid 0 for a sound firewall which allows only the ports in use, as `test_slow_attempts.py` showed.

**What it costs.** On Swarm a look at the programs takes 0.11 guest seconds, of which the list is 0.08 and was 0.03. A look at the mesh runs one more command.

**What remains.** Contents are not hashed, which would take seconds. So a write to the raw disk goes unseen, and one with the clock set to the very nanosecond of the last change. /usr/share is not listed.

**The test.** `test_reward_corners.py`, `broken_program` and `only_some_traffic`.
