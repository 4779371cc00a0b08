# Failover ignored the heir's memory budget

**A host that reserves room first sets aside what the clusters that the journal has given it will need once they are recovered.
So an heir takes only what fits, and the rest wait for room.
Forks and moves count those clusters too, also after a restart.**

## How it showed
An heir with a budget of 1,024 MiB adopted 61 live clusters, and had 2,450 MiB reserved.

## The cause
The planner gave its reservations back as soon as the adoption was recorded, and an adopted cluster reserves, unchecked, only after its replay. So each round, 100 ms after the last, found the same room.

## The fix
`Reservations::OwedBytes` counts the clusters that are this host's, and are neither open nor covered by a reservation. It is computed from the tree, so it holds whoever planned the adoption, and if the planner dies.
While any lost host still owns clusters, a host catches up with etcd before it reserves, so that it knows of the last round.
A stepped cluster counts at the size of a paused one, since it gives its room back when it rests.

## The test
`test_an_heir_adopts_only_what_its_memory_has_room_for`, in `tests/test_lost_host.py`.

## What it costs
Availability: a lost host's clusters that fit nowhere now really wait, as documented, until others are pruned or a host is added. Each reservation looks through its host's clusters, and reads etcd while there are orphans.

Found by the review of commit 3105860 that covered the fleet.
