# Kubernetes's tasks paid for an open kubelet and broken add-ons

**A kubelet that let anyone in earned 1. So did a cluster with no metrics, ingress or storage class,
and an account with every right to non-resource URLs.
The judge now looks at each.**

**Found by** a model that tested clients and connectors.

**Cause.** It asked only the API server about rights, and read only the rules for resources. Of the add-ons it counted the ready pods.

**Fix.** Each running kubelet must report that the API server authorizes its callers, and that it has no read-only port. An account's rights include URLs, but for those that every account may get.
The judge asks for the nodes' metrics, and for an answer from the ingress's port. For volumes it looks only for the class and the provisioner's settings, since a real claim would add two pods to every score.

**Cost.** Ten more requests, if a reward is at stake.

**Test.** `test_kubernetes_tasks.py`, `an_open_kubelet`, which tries lines of `task_demands.py`.
