# Hosts left before others had checkpointed

**With no fault, `coppice down` could fail, since a host exited while another still needed its pages or its disk.
A stopping host now waits for every other that is writing its last checkpoints.**

**Found by** a model that tested the operator's tools.

**Cause.** It waited only for the three undrained hosts before it by name. A host that is draining, or has just been given a fork, needs others.

**Fix.** It asks all that are alive.

**Cost.** One call to each host at a stop.

**Test.** `test_draining.py`: `the_other_hosts_stay`.
