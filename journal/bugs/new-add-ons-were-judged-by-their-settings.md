# Add-ons were judged by their settings

**A storage add-on that could provision nothing, DNS for only some namespaces, and orders that were refused to one customer all earned 1. A graceful restart of the API server earned 0.
The judge now tries each of the three, and gives a repair on Kubernetes 90 s.**

**Found by** models that tested the judges.

**Cause.** The judge read the provisioner's settings to save two pods, resolved names only in `default`, and sent `disk-full`'s server a bare SYN from each customer, which an access list lets through.
kube-apiserver stops listening at SIGTERM, but waits 60 s for its watches to end. It was ready again after 66 s, and the judge waited for 60.

**Fix.** A claim must be bound. It names its node as the scheduler would, so only the provisioner's own pod starts. A Service in a new namespace with a secret name must resolve.
Every customer fetches a short secret page from the orders' folder. The time to settle, which the prompt states, is 90 s.

**Cost.** A paid score on Kubernetes starts one more pod. One that is neither met nor plainly stuck takes 30 more guest seconds. `disk-full` makes 249 more requests.

**Test.** `test_the_orders_must_be_served_to_every_customer`, and with `--long`, `test_an_add_on_that_runs_must_also_work` and `test_a_graceful_restart_of_the_api_server_is_waited_for`.
