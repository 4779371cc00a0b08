# `init` warned of a label that a node has

**It judged a pod's `nodeSelector` by its values alone, and knew only `linux` and `amd64`. It now matches the whole selector against the labels of each node.**

So it warned of the control plane's role and of every host name, and passed `pool: linux`. A pod that only m0 can take is now also checked for a toleration of m0's taint.

The test is `test_a_selector_is_named_only_if_no_node_takes_the_pod` in `test_manifests.py`.
