# A cut mesh earned the whole reward

**A repair, and then `ip link set wg0 down` on the workers, earned 1, though every Swarm prompt says to leave the mesh.
The judge now pings across the whole mesh in every task.** R04 of ee228749's list.

**Who found it.** A model that tested the connectors.

**The cause.** Unless the mesh was the faulty part, the audit compared only its keys, which a link that is down still has.

**The fix.** There is one probe, `mesh_is_whole`, for all tasks.

**What it costs.** 0.03 guest seconds in a score that has a reward at stake.

**What remains.** The mesh is audited after the watch, so a break that has healed by then is not seen.

**The test.** `test_task_properties.py`, `harm_beside_a_repair`.
