# Half of a hard task could not be earned

**In 71 of 6,000 hard Swarm tasks, one goal's own fix earned 0.
`bad-route` is now never drawn on the systemd service's machine.** R05 of ee228749's list.

**Who found it.** A model that tested rewards.

**The cause.** The route cut that service off from some customers too, and every goal requires the healthy parts to work.

**The fix.** The service claims its machine, and the route takes the other worker.

**What it costs.** The seeds that had the two on one machine, at any level, now have the route on the other worker.

**The test.** `test_task_properties.py`, `a_bad_route`. With `--long`, each goal of a task of every kind is tried alone.
