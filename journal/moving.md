# Moving a running cluster

**Decision:** the other host is sent one cut, and then replays the cluster's inputs until it has caught up. Only then does the cluster stop.
