# One client's refused commands, or its forks, filled etcd

**Claims on request ids have shares: those that begin with one cluster may hold a cluster's share, and all of them a quarter of the room for forks and inputs.
The records of clusters may hold a quarter of the quota, and those from one root no more than they leave of that.
Past a bound, the new claim, fork, create or label is `DiskFull`, and other commands go on.**

## How it showed

On 3105860 a client sent commands with ids of its own to a paused group of 512. Each was refused, and each left 7.7 kB in etcd for ten minutes.
2,420 of them filled a quota of 32 MiB, and everybody's commands were refused. Paused forks with long labels did the same, until they were pruned.

## The cause

A claim is written before anything else is checked, and lists every target. Neither it nor a cluster's record counted against anybody.

## The fix

The mirror adds up the claims, in all and by their first cluster, and `Journal::Claim` checks both sums. Records of refusals count towards them.
It also adds up the nodes, in all and by the root that they descend from, and `Create`, `Fork` and an `Update` that lengthens labels check those.

Clients have no identity, so a cluster or a root stands for one. A client that spreads itself over many can still use up the room for chosen ids, or for forks,
as it can use up the hosts' memory. Neither now takes the room for commands with drawn ids, which are the default.

## The tests

`space_test`: `TheClaimsOfOneGroupLeaveRoomForOthers`, `AllClaimsTogetherLeaveRoomForInputsAndForks`, `TheForksOfOneFamilyLeaveRoomForOthers` and
`AllForksAndLabelsTogetherLeaveRoomForInputs`, and `test_full_etcd.py::test_one_clients_forks_leave_room_for_the_commands_of_others`. All fail without the bounds.

## What it costs

At the default quota, one group of 512 can take about 25,000 commands with chosen ids in ten minutes, and one root's descendants may have 1 GiB of records,
which is over half a million clusters with the longest labels. No format changes. The records of updates and prunes, which last ten minutes, have no share.

Found by the review of commit 3105860 that covered what the documents already admitted.
