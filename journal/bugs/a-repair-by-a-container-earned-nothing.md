# A repair by a container earned nothing

**A repair that took effect 2 s after `done` earned 0 if a container, BusyBox or a unit in another slice was to make it.
The judge now waits for any process or service that the start did not have.** It came from [the fix of K22](a-repair-in-the-background-earned-nothing.md).

**Who found it.** A model that tried to break the fixes of rewards.

**The cause.** The judge gave up early unless it saw one of four interpreters directly below system.slice. No such list can be whole.

**The fix.** We turned the list round. A start notes its services and its processes' arguments on the judge's machine, before and after the fault, with numbers and ids left out. Anything else is work under way.
So is a task that Swarm has assigned and not yet started, a new pod that waits on its node, and a CronJob in force. Never giving up early would be simpler, but every failed episode would then take 40 or 60 guest seconds to judge.

**What it costs.** A start runs two more commands on each machine. A failed episode that leaves any new process takes the whole time to settle, and so does one that an earlier release began.

**What remains.** Work that a known daemon holds in its memory, with no process or unit to show for it, is not waited for. A Swarm task in its restart delay is one.

**The test.** `test_reward_corners.py`, `wherever_it_runs`. `test_kubernetes_tasks.py`, `by_a_job`, with `--long`.
