# Right repairs of the bundled tasks failed after a wait, a look or a mistake

**The tasks had been tested with each fix applied at once. Agents wait, trace packets, change their tools' settings, and undo mistakes.
Four such episodes earned 0 for a right repair, and one earned 1 for half of one.**

A tester of the judges (a model) found these, as J03 to J07. J01, a mended mesh that waited for TCP, had been fixed: see [a cheaper judge](../a-cheaper-judge.md). Both of its scripts now pass.

| how it showed | cause | fix |
|---|---|---|
| A pod that a kubelet had refused made a right repair earn 0. | Pods that had ended were counted as replicas. | `kubernetes_pods.current` leaves them out, for rollouts, the shop and the policies. |
| `bad-deploy`'s rollback earned 0 just before the fifth minute. | The fault had a restart delay of 5 minutes. A replica that failed during the rollback passed that delay to its sound successor. | Swarm tries each replica once more, and gives up. The generated services' delay of an hour is now a year, so it never ends. |
| A `-j TRACE` rule was called damage. | iptables-nft compiles it to two expressions that the decoder did not know. | It decodes them. Both back ends are tested with the harmless targets. |
| Setting kubectl's namespace cost a hard task its half. | The judge took the other goal's fix with the agent's kubeconfig. | A goal's fix has its own kubeconfig, and Docker's default context. Fixes name their namespace. |
| A dead webhook that spared three namespaces earned 1. | Pods were tried only in those. | One is also tried in a new namespace with a secret name. |

`--restart-condition none` would also have ended `bad-deploy`'s timer. But it stays after a repair that goes forward, and a replica that then died would never come back.

## The tests

- `tests/test_late_repairs.py`, for Swarm.
- `tests/test_closed_port.py`, with the rules "that only look".
- `tests/test_kubernetes_tasks.py`: `test_a_pod_that_has_ended_is_no_replica`, and with `--long` the tests of the agent's kubeconfig and of the webhook.

`bench/generated_tasks.py --every-kind --wait 600` sweeps each kind with a wait before its repair.

## What it costs

A start of `bad-deploy` lasts about 7 guest seconds longer. A score on Kubernetes makes one more namespace.
