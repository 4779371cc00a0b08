# Thirty hosts at full load

## What only more machines can say

One machine of 32 cores holds seven hosts of four, and three groups of 24. These questions were written down before any machine was borrowed.

1. **Which step makes the tail of *ready*** when a group of 48 spans eight hosts or more, thirty hosts write to etcd, and each machine's network takes its own cores? Thirty daemons on one machine mostly time each other.
2. **Does admission let 20,000 light rollouts an hour in without a wait,** and do they keep pace? Three groups say nothing of the bursts of fifteen.
3. **Did Coppice make nine machines vanish** in four earlier runs? If so, their free memory will fall before they go.
4. **How soon do a lost host's clusters answer** when 29 busy hosts share them out?

A short run comes first, to find the worst step while there is time to mend it. The long one has the 300 forks that a p99 needs.
