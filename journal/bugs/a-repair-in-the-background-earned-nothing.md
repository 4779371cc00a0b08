# A repair in the background earned nothing

**`(sleep 5; repair) &` earned 0, though the prompt gives a repair 40 s to take effect.
The judge now gives up early only if nothing is under way on any machine.** K22 of ee228749's list.

**Who found it.** The model that wrote the early end, which [took it as the price](../the-cost-of-a-score.md) of a cheap score.

**The cause.** The judge gave up as soon as the fault was plainly there, unless a machine was booting.

**The fix.** It also waits while there is a job or a timer of systemd's, a script in any service, or a process that an action left behind. An untouched task has none, and is still judged at its first look.

**What it costs.** A failed episode that leaves any of those takes the whole time to settle.

**What remains.** A repair that a container is to make later is not waited for.
K22 also names a firewall that cannot be proven closed, and a new program on m3. They still earn 0 in `firewall`, whose prompt forbids both.

**The test.** `test_task_properties.py`, `harm_beside_a_repair`. Every kind of task is tried so with `--long`.

[A later fix](a-repair-by-a-container-earned-nothing.md) replaced this one.
