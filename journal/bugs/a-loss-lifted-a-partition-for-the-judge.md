# A loss lifted a partition for the judge

**After `partition("m3")` and then `drop("m3", rate=0.01)`, an untouched task earned 1. `heal` through a plain handle let the policy reach the judge.
The judge is now kept out by its own filters.** It is what remained of [two](the-judge-healed-a-tasks-own-partition.md) earlier [fixes](healing-an-episode-connected-the-judge.md).

**Who found it.** A model that tried to break the fixes of rewards.

**The cause.** A link has one flag for a partition, and both the task and the judge's isolation used it. The episode's handles rewrote faults to tell them apart, and other handles did not.

**The fix.** Once the task is set up, traffic filters on the judge's eth0 drop every frame, and a judged fork removes them. The links' faults are the task's alone, through any handle, and the rewriting is deleted. The bundled tasks add the filters before they give it its secret address.
Our first fix took eth0 down. A model that tried to break it found that an action's frames waited in the interface, and reached a task's listener in the judged fork. IPv6 addresses and other tables' routes were lost too. Draining the frames into a bridge would have cost each start 0.58 guest seconds for its module.
A flag in the switch would have done too, but changes the stored state of a cluster.

**What it costs.** A start loads three small modules. A score runs one command on the judge's machine, in place of a listing of the links and a `heal`. `heal(rl.JUDGE)` no longer connects it.

**What remains.** An episode that an earlier release began has its judge partitioned, and is judged as it was then.

**The test.** `test_reward_corners.py`, `after_a_loss`, and `test_judgement.py`, `plain_handle`, `never_reaches` and `keeps_the_routes`.
