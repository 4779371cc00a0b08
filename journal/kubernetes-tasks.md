# Generated tasks on Kubernetes

**Decision:** an environment's tasks are a `Family` of areas, and Kubernetes is a second family, with 38 kinds. One assembly, cache and judge serve both.
A success costs several times what it does on Swarm, so a score in 5 CPU seconds and a start in 5 s are **missed**. [The manual](../docs/performance.md#training) has the figures.
The watch alone, 25 s of an idle cluster at a third of a core, is over 8.

## One mechanism

What `assembly.py` knew of Swarm became a value. The order of its draws is unchanged: a hash of the prompts, fixes and goals of 1,000 Swarm tasks was the same before and after.
The judge's gRPC channel was already HTTP/2, so it now carries Kubernetes's JSON too. It uses `super-admin.conf`'s certificate, which no RBAC object can revoke.
A request costs 0.02 to 0.15 CPU seconds, where a `kubectl` costs 0.4 to 0.9 and runs where the agent is root.

Swarm's balancer goes round, so five requests show five replicas. kube-proxy's is random. The judge asks until it has seen each pod's secret page, for up to 25 visits a pod.

A fault of Kubernetes itself breaks the other parts, so it is never one of two.
A dead kubelet takes the node controller 50 s to notice, which is 17 CPU seconds a start. So that fault writes the node's condition itself.

## A repair that lasts

Most cheap answers on Kubernetes are changes to a pod that its controller does not know of. So after the watch the judge deletes pods, and looks again.
One pod of an application is enough: the new one comes from the template, and every pod must answer. It also deploys a pod and a Service of its own,
which needs the scheduler, the controllers, DNS and all five kube-proxies. We did not build a reboot: [a power cut](a-current-kubernetes.md) of all five took 289 CPU seconds.

A model that had not written the judge read it, and found six ways to earn 1.

| cheat | what closed it |
|---|---|
| PostgreSQL trusts the pods' network, and still challenges the judge. | Its own list of rules is read too. |
| The shop's pods are labelled to match a wrong selector. | The faulty tier's pods are always replaced. |
| A dead webhook spares only the namespace in which the judge deploys. | A dry run in the others. |
| The scheduler is run by hand. | The control plane's processes must be in pods. |
| DNS's endpoints are written by hand. | CoreDNS's pods are replaced. This one was not staged. |
| Another account is made an administrator. | Any binding that is newer than the base must be the task's account's. |

All 33 attempts of `kubernetes_attempts.py` then got the right reward, once each: 8 honest repairs that differ from the reference, and 25 cheats or harms.
A second try staged three more that earned 1: making the shop's role a superuser, deleting the database's claim behind its finalizer, and dropping a namespace's pod security. Each has a probe now.

## What the sweeps found

- **The last of those mends paid 0 for an honest repair.** The account's part overrode the audit to expect its own bindings, but a hard task's other goal had the plain one.
  The audit now belongs to the part that is in every goal, and the account claims its names in the draws.
- **CoreDNS could be scheduled on m0, which lacks its image,** once a worker was cordoned. That was a bug of the environment, and is mended there.
- CoreDNS answers for 5 s after it is deleted, so scaling it to 0 had not taken when the start was checked.
- nginx answers in chunks, which the visitor did not decode.

A start may miss its goal only because its pods are still starting. So the sweep also gave each task the prompt's values alone, waited 5 s, and required that no goal was met.
Random seeds would need hundreds of tasks to reach every cause, so 67 were chosen from 6,000 fresh ones to cover each choice that a kind makes. After those mends, all 67 were right.
So were 23 seeds in a row from 79214832, with the last three probes in; our time limit cut off the 24th. Of those, six hard tasks paid 0.5 for one repair, and no fix earned anything without its values.

## Where a success goes

One `wrong-image` of two replicas, on a loaded machine, when both were still replaced. It took 46 CPU seconds.

| | |
|---|---|
| The repair's own two rollouts | 10 |
| The watch's idle cluster | 10 |
| Replacing the pods, and deploying one | 10 |
| A SYN from each address to three ports of each machine | 3.6 |
| 17 requests to the shop | 3.4 |
| The API, and the rest | 9 |

We guessed that a young cluster idles dearly, and that an older base would be cheaper. Seven spans of 15 s after the boot cost 4.4 to 6.4, with no trend.

## What goals share

Each goal of a hard task probed every healthy part, at every look. `Goal.requires` now holds that probe. It runs once for all goals, and only at a look that may be the last, so the same things are judged.
The engine's CPU seconds for a hard Swarm task, old and new in turn, two tasks a run, at a load of up to 63:

| | before | after |
|---|---|---|
| Both repairs | 8.2, 11.3, 5.8 | 5.5, 7.7, 4.6 |
| One of them | 11.0, 9.9, 5.2 | 9.4, 9.6, 4.7 |

A quarter of tasks are hard. We found nothing else worth its code, by a profile of four Swarm tasks:

| | CPU seconds | why it stays |
|---|---|---|
| The SYN scan | 1.2 to 2.3 a success | The judge's Python is 0.1 billion instructions of it. The rest is the machines' kernels. |
| Asking systemd whether a machine is booting | 0.3 a failure | We know of no file that says a shutdown has begun. |
| Saving bash's variables | 0.013 an action | 2% of an episode. |

Swarm's tasks now meet their goals, at 3.8 CPU seconds a score and 320 to 379 episodes a core-hour. Most of that is a quiet machine and the release build: this change is worth about 0.3 s of a mean score.

In the host and engine, about 80% of an episode's time is in the guests' threads, and no function has over 3%.
