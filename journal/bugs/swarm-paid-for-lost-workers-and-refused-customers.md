# Swarm's tasks paid for lost workers and refused customers

**A repair earned 1 with a worker removed from the Swarm, with its dockerd frozen, or with a service that gave some customers 403.
The judge now asks whether every node is up,
and fetches the service's file from every customer's address.**

**Found by** a model that tested clients and connectors.

**Cause.** The kernel goes on forwarding port 80 without dockerd, and only `power-cut` looked at the nodes.
The look from every address sent bare SYNs, which a server accepts before it reads its access list.

**Fix.** Two audits, and the words "and in the Swarm" in the prompts. A drained node counts as up, since that is the repair of `slow-link`.
In a generated task the audit of the nodes belongs to the network's part, so that an unmended fault there does not cost the other goal its half.

**Cost.** The nodes take 0.03 s of CPU. The 249 fetches take 2.7 s, of 21.9 s for the whole score of a mended `swarm-train-0-medium` (one run of a testing build, on a loaded machine).
Both run only if a reward is at stake, and the fetches only in a task that has a systemd service. They are repeated after its restart only if its settings are newer than its process.

**What remains.** Swarm's services, and `orders` in `disk-full`, still get a SYN from each address and whole requests from a sample. Swarm's replicas do not see a customer's address, so they can have no such list.

**Test.** `test_task_properties.py`, `a_lost_worker`, which tries lines of `task_demands.py`.
