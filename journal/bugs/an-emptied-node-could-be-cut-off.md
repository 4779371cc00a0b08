# An emptied node could be cut off

**On Kubernetes, a policy that drained a node and cut its pods' network earned 1, unless the judge's one new pod was drawn there.
The judge now also deploys on each worker that runs no `web`.** It is what remained of [R04](restarting-every-pod-hid-a-cut-pod-network.md).

**Who found it.** The model that fixed the judges, by reading.

**The cause.** Only a pod on a node shows that its network is cut, and nothing made sure that each node had one.

**The fix.** The pods of `web` are already reached through every machine. Each other worker gets a new pod with a Service of its own, all at once.

**What it costs.** One more listing of pods, and a pod for each such worker.

**What remains.** m0 runs no workload, and gets none.

**The test.** `test_kubernetes_tasks.py`, `emptied_and_then`, with `--long`.
