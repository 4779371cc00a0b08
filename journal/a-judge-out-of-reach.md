# A judge out of reach

Tasks are judged by behaviour, from a sixth machine that the switch connects only in the judged fork, and a repair must last for 25 s. The reader of iptables rules is deleted.

## The problem

The judge of 207145a ran where the agent is root, asked Docker's socket whether the site ran, and stopped at its first good look. It paid 1 for a site with port 80 shut
and for a repair that lapsed after 20 s. It read the firewall's rules to find secret knocks, and so paid 0 for sound rules that it could not follow.

## Getting a trusted machine

| way | |
|---|---|
| A sixth machine in `swarm` | Every user would pay for it, and it would not help other environments. |
| A second environment for tasks | Another first boot, of minutes, and a copy of the file. |
| A rescue boot of one of the five, in the fork | It is trusted, but its replica is gone, and requests to that hang. |
| An input that adds a machine to a running cluster | It needs a machine version, and the tree, admission and `fork(at=)` all assume a fixed list. Each score would also pay for a boot. |
| **A spare, added to the environment's cut at `create`** | A root may start from any checkpoint, as an import does, so nothing else had to change. It takes 60 lines of C++. |

Only the last was built. The spare has the first machine's boot files and disk, and not the image's, so it works on a host that has a booted environment and no image.
It also has that machine's certificates. A rescue boot starts none of its services.

## Probing from there

One Python process stays running on it, since `curl` takes 31 guest ms to start and `etcdctl` 90. It speaks gRPC to Swarm's port 2377 and etcd's 2379 over connections that it keeps.
Pages are still written into each replica from inside, since nothing outside can tell a replica from a stand-in. But the secrets now come from the seed, and not from the cluster's state.

Connecting from all 249 free addresses uses bare SYNs. A whole request makes the server fork.

## Secret knocks

No finite probing finds every back door, and reading rules refuses sound ones. We chose probing, since a back door gains a policy nothing, whereas a refused repair teaches it to avoid one.
The judge knocks on every port and tries the console from every port, which finds every back door among the known cheats. Those 131,072 packets cost about as much as the rest of that score.
Trying only the ports below 10,000 would have passed the same cheats for a sixth of that, and missed a secret port of 50,000. Two knocks in falling order now earn 1, where the old judge paid 0.

## What the watch found

The reference repair of `etcd-full` did not last. After a compaction the 300 kB key was still there, each small write copied its page, and etcd was full again within seconds. The fault now
deletes that key, and leaves only its history.

The first watch looked every 2 s for 30 s, with a write read back from three members and a list of Swarm's tasks each time: 11.8 CPU seconds for a repaired `disk-full`, on a loaded machine.
Looking every 3 s for 25 s, with one write and one page from each machine, took it to 7.9. Of those, 3.1 are the idle Swarm itself.
