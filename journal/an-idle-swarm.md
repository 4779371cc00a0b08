# What an idle swarm costs

A host should keep 60 swarms at wall pace, and for most of the time a swarm is waiting for its agent to
think. Its idle cost is therefore multiplied by 60. We wanted it low, but only by choices that an
operator might really make: a swarm without heartbeats would prove nothing about forks.

Instruction counts are exact. The first two rows are three spans of 20 guest seconds each, and the last
is one of 120.

| etcd's configuration | million instructions a guest second, all five members |
|---|---|
| defaults, with P-256 certificates | 111 to 122 |
| heartbeats every 500 ms instead of 100 | 96 to 100 |
| and Ed25519 certificates | 84 |

`top` showed etcd as the largest part on the managers, and we blamed its heartbeats. That was mostly
wrong: a fifth as many saved only a sixth of the total. Sampling etcd's `schedstat` four times a second
showed a low floor, and a burst of about 53 million instructions every four seconds. That is the period at
which etcd's leader asks each member its version, over a new TLS connection each time, and we found no
setting for it. So we made the handshake cheaper, by changing the certificates' curve.

We kept both changes. The price of the first is that etcd takes five seconds or more to replace a lost
leader, instead of one or two.

What is left is spread thin. Each worker, with no etcd, runs about 8 million instructions a second, and
takes some 170 timer interrupts. With the translator, the 120 idle seconds took 16.7 s of one thread, on a
busy host: 0.14 of a core for each swarm, or 8 cores for 60. That is only 600 million instructions a second,
since each member wakes for about 57,000 instructions at a time. In a profile, 62% of the time was in
translated code, and most of the rest in the MMU, page lookups and the interpreter.

A fresh fork that idles comes to own 89 MiB in its first 20 s, and 99 MiB more in the next 120.
