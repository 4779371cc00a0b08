# A policy could void its episode in Harbor and MCP

**An agent that stopped or wrecked its container left Harbor's trial with no reward, and so out of the mean.
Under `coppice mcp --task`, a guest that was slow enough to reach the deadline, or the client's timeout, voided its try.** What remained of R03 of ee228749's list.

**Found by.** The model that first fixed R03.

**How it showed.** After `kill -9 -1` or `rm /bin/bash`, Harbor's verifier failed at its first command. After a deadline, `submit` said that the fleet had failed.

**Cause.** Harbor takes tests that cannot run for a fault of the sandbox. MCP took every wall deadline for a slow host.

**Fix.** A stopped container is started again for the tests. If one that worked before the agent came cannot run them, [the reward is 0](../../python/coppice/adapters/harbor_verification.py).
MCP compares the cluster's CPU time with the wall. If it had a core for half of the time, and the fleet stayed within reach, the stopped action is an ordinary step, as at Inspect's and Harbor's limits. The score has no wall deadline.
A first version counted guest time too. A model that tried to break it showed that a stepped clock then hides an outage, since it outruns the wall.

**Cost.** One more command in each of Harbor's trials, and one `status` a second during `act`.

**What remains.** Tests that run, and then time out or write no reward, leave Harbor's trial without one. A broken task looks the same.

**Test.** `test_harbor.py: harming_its_container`, and `test_fleet_failures_in_training.py: slow_on_a_whole_core`. Its `merely_slow` now has a host that really is slow.
