# Seven replicas passed for one

**A prompt asked for one replica, and seven earned 1.
Counts are now exact, on Swarm and on Kubernetes.** R04 of ee228749's list.

**Who found it.** A model that tested the connectors.

**The cause.** The probes took the count as a least, which no prompt said.

**The fix.** They require the count, at the first look and again after the watch. CoreDNS, whose count no prompt gives, may have any.

**What it costs.** One more listing of each service's replicas.

**The test.** `test_task_properties.py`, `harm_beside_a_repair`. `task_demands.py` has a breach for each count.
