# Generated tasks

A task is drawn as four parts of one cluster, of which none, one or two have a fault. There are 37 kinds, and a start is cached as an ordinary labelled cluster.
In 76 fresh seeds, and in one task for each of 74 causes, no reward was wrong. A score costs 6.1 CPU seconds against a goal of 5, and 193 episodes are scored in a core-hour against 300: both **missed**.

Later work changed [what a fixed script earns](scripts-and-partial-credit.md), and [how a start is made](making-a-start.md).

## The problem

Seven tasks had one start each, so a policy could learn seven scripts. And only TRL sees a whole group: the other trainers start each rollout alone, often in another process.

## Parts, and not one task for each kind

A kind is a function of five lines that returns how to break a part and how to mend it. The part owns the judge, which never asks what the fault was. So a new kind needs no new probe,
an honest repair that we did not foresee is paid, and any two parts combine into a hard task. All 37 scored 0 and then 1 at their first try, with one cause each.
The sweep then found a cause whose start raised: without its certificate, etcd tells systemd that it is ready, and only then fails.

A goal includes every part that began healthy. We first meant to put those in `keep`, but damage ends the judging at once, and a site that is two seconds from recovering would earn 0.
The same mistake then came back through `stuck`: the systemd part called itself stuck whenever its unit was at rest, even if it worked and only etcd was late. It now has to be failing too.

A fault of the network never pairs with one of a service, since the service's goal could then not be met alone.

## Against fixed scripts

| blanket remedy | what stops it |
|---|---|
| `docker service rollback` | The service is created with its fault, so there is nothing to go back to. That also saves starting a healthy container. |
| Power-cycle everything | A job that must not be interrupted. Making every fault survive a boot would have needed a boot in each score, at 8 CPU seconds. |
| Flush the firewalls, unmask every unit, update every service | A rule, a masked unit and a retired service that must stay. The prompt names them, and they have no common mark that a script could skip. |
| Bring Docker's bridge up, turn forwarding on and drop its qdisc, everywhere | Nothing. With equal odds for each kind, that and the healthy tasks came to 0.14 by our count. So the eleven kinds that one blind command mends are drawn a third as often. |
| Say `done` | Only 4% of tasks are healthy. |

Those things were first judged by their text. A model that had not written them earned 1 with `iptables -I INPUT -j ACCEPT`, which leaves the rule in place and opens its port,
and with `systemctl freeze` on the job. Each is now judged by its effect too.

The test split has only nine kinds, so one script can mend an eighth of it. We held out those whose repair needs a drawn name, port or value. A script that reads the cluster and reasons about it is a policy, and nothing here bounds that.

No generated task promises a closed port, since [proving that](proving-a-port-closed.md) costs two seconds a start and one a score.

## Diagnosis

The level `diagnosis` asks which part had the fault. It does not ask for the kind, since names such as `port-blocked` and `customers-blocked` would make a right answer a matter of wording.

At the other levels, some areas have a part only when they are faulty, so the prompt alone would have given the answer. This level draws an area, and keeps it only if the task would have had that part anyway. Such areas are therefore never diagnosed. A blind guess earns a sixth, or a quarter in `zones` and `kubernetes-policies`, where only two parts can be faulty.

## Where a score's time goes

The engine's CPU seconds, once each, on a loaded machine.

| | untouched | `link-down`, repaired | `cannot-write`, repaired |
|---|---|---|---|
| Waiting for the repair, while Docker replaces containers | 0.1 | 0.1 | 6.6 |
| The watch of 25 s, which is an idle Swarm | | 3.3 | 3.6 |
| A SYN from each of 249 addresses to each machine | | 1.3 | 2.7 |
| The rest | 0.9 | 2.0 | 3.1 |

A watch of 10 s would save 2 s, and would pay for a repair that lapses after 20, which the fixed tasks refuse. We kept 25. A replica that fails is restarted after an hour and not 5 s,
since each container costs about 3 CPU seconds to start.

What would bring the mean under 5: a cheaper idle Swarm, which is a third of a success, and a cheaper container start. A new start would lose about 2 of its 5 CPU seconds if all tasks
forked one cluster whose judge had already booted. We built none of these.

By our count, a script that joins the remedies of all eleven blind kinds and spares what must be left alone earns about 0.2. It would take faults whose repair needs a drawn value to stop that.
No run has waited longer than 30 s to see whether a fault heals by itself. `--script "wait two minutes"` would.

## The cache of starts

| place | why not |
|---|---|
| A dictionary in each process | 48 workers would make 48 starts, each with its own secret seed. |
| A file with a cluster's id | It is stale once the cluster expires, and another machine can't read it. |
| One `request_id` for all | A repeated create gives the same cluster even after it has been pruned. |
| **Labels, and a time to live** | |

Each process that finds nothing creates a cluster, which takes milliseconds, and the oldest goes on to be broken. If its maker dies, its lease prunes it, and another takes over.
A reviewer pointed out that any client could mend the cached cluster, and every later episode would begin solved. So each fork's digest is compared with the one in its label.
The key has a hash of the package's source, so that two releases never share a start. A start that is made afresh from the same seed has the same digest, which is what lets a trajectory replay.
