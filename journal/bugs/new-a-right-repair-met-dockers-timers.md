# A right repair met Docker's timers

**`power-cut`'s reference fix once earned 0 in CI, and on any Swarm task a whole mesh could fail its probe.
The judge now keeps its own power cut clear of Docker's timers, and waits out Docker's and WireGuard's races. CI's failure itself was not repeated, so its cause is inferred.**

**Found by** CI, and the mesh by a model that looked for CI's cause.

**What was tried.** CI's seed passed on another machine, and so did 76 other seeds and delays. In CI's log the judge gave up about 5 wall seconds after m4 had booted again.
That fits a node that stayed Down, or one failed look just after m4 was back. A wrong guess was that two scans used the same source port: repeating a whole scan did no harm.

**Cause.** Four things could each turn a right repair into 0.

- **Gossip.** After the reference fix, m3 missed the news of m4's ingress endpoint, so m4's port 80 hung until m3's next sync, 30 s later. Two such misses would outlast the judge's 60 s.
- **No second look.** The task called itself stuck at once, so one failed fetch after the cut was final. The judge rebooted m4 with no pause, and m4's old place in the gossip was suspected 10.5 s later, just as those fetches ran.
- **The heartbeat.** Docker can leave a node Down [if it registers as its last heartbeat expires](two-tests-met-a-timer.md). m4 registers 7.2 s after a cut, and a heartbeat can expire after 9 s, so a slightly slower boot is enough. An agent's own reboot can meet it on any task.
- **WireGuard.** The probe pinged from all machines at once. Two peers with no session then began a handshake within 6 ms of each other, which fails both, and their retries often met again: the mesh was down for up to 30 s, in over half of the forks.
  A reseed ends every session. The audit looked only once.

**Fix.** The judge leaves m4 off until Swarm calls it Down. It gives up on `power-cut` only if m4 is still not back after a second minute, and otherwise looks again.
A node that is Down but has a connection to a manager is cut off until its session expires, so that it registers again. Only breaking the connection did nothing, since the agent keeps its session. If the mesh's pings fail, one peer of each pair pings the other for up to 11 s, and they are tried again.

A model that tested this fix found that the cut also undid a rule that kept m4 from the managers, before Swarm had noticed it. So m4 must first stay ready for as long as a session lasts.

The judges' other restarts are of a systemd service, a kubelet and pods, which no heartbeat follows so closely, and `disk-full`'s rescue boot, after which nothing is asked of Swarm.

**Cost.** A score of `power-cut` takes up to 34 more guest seconds, all idle. A broken mesh takes 12 s more to fail, and a node that is down 1 to 38 s more.

**Test.** `test_a_machine_that_docker_is_slow_to_route_to_has_rejoined`, `test_a_mesh_whose_handshakes_collide_is_whole` and `test_the_judges_power_cut_does_not_undo_harm_that_swarm_has_yet_to_notice`, all seen to fail.
Some 80 timed registrations did not bring about the heartbeat's race, so `test_a_working_node_that_docker_left_down_registers_again` has a stand-in for the leader's verdict.
