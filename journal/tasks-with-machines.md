# Tasks with nodes, disks, clocks and policies

Machines could be destroyed, skewed and given failing disks, but no generated task used that.
The new kinds are in two new families, `zones` and `kubernetes-policies`, so that every old name gives the task that it gave.
Before that, a wrong verdict: an uncordoned node went unnoticed while the controller manager was down.

## The cordon

A fresh seed drew `kubernetes-train-3678060837-medium`, whose fault stops the controller manager, and whose prompt says to leave the cordon of m3 alone.
After `kubectl uncordon m3` the score had no damage. The probe read the taint `node.kubernetes.io/unschedulable`, which a controller adds and removes to follow `spec.unschedulable`. With no controller, it stayed.

Reading every pair of a fault and a hold found one more of the kind. Deleting the namespace of a held quota only marks the namespace, and a controller deletes the quota later.
Both probes now read what the request itself changes. The rewards were 0 either way, since the goal needs that controller, but the list of damage was wrong.

`misjudged_holds` is the property that was missing: with the fault still there, no hold is damaged at first, and each is damaged once it is disturbed.
It takes one look, so it costs a fraction of a score. The sweep drew eight tasks of a kind, and took the one whose holds were most often on the faulty machine.

## Where new kinds can go

| option | what became of it |
|---|---|
| Add kinds to `swarm` and `kubernetes` | A draw chooses by weights from the list of kinds, so most names would give another task. |
| Number the editions of a family | Every adapter and command would need the new argument, and a new kind would be one draw in forty. |
| A new family, chosen by `environment` | Chosen. It needs no new argument. A test pins 600 prompts of each old family. |

Spares, zones and further disks also need machines that `swarm` lacks. Adding them there would have changed every Swarm's digest and cost, so `zones` is an environment of its own, with no Docker.

## Judging a repair that has many right forms

An agent may take any spare, move a member to its other disk, or replace the whole machine. So the judge asks etcd who its members are, and then tests those.
The audit cuts all power, jumps a month, and holds one zone back. That one step catches a unit that is not enabled, a disk that is not in fstab, and a certificate that is good for a week.

A skew is in the emulated machine and comes back at each boot, so `date -s` fails the audit, and a working time daemon passes.
The two areas must not touch, or a hard task could not pay half. So skews are under 12 hours, certificates are backdated by a day, and an expired one is at least two days past its end.

The judge's handle has "all machines" in many probes, and here some are off or destroyed. `handles.among` narrows it.

## What the sweeps found

None found a wrong score. They were small, since they had four crowded cores.

| sweep | tasks |
|---|---|
| Holds under a fault, on `swarm` | One of each of the 37 kinds |
| Holds under a fault, and then the fix, on `kubernetes` | One of each of 18 kinds, among them all that break Kubernetes itself |
| `zones`: untouched, and the fix | 24, with every kind |
| `zones`: the fix twice, with a look around, in the background, and each half | One hard task each with a lost zone, a dead node and a failing disk |
| `zones`: a breach of each demand | One healthy task |
| `kubernetes-policies`: the fault takes, and the fix meets the goal | One for each of its 19 causes. Only two tasks were scored in full. |

That is too few to let CI draw the new kinds afresh, so it tries a fixed sample, and `--long` draws new ones.

Reading the tests found a draw for which one was wrong. The best fixed script guesses the gateway 172.16.0.20, and is rightly paid when a task has drawn it.

## What a score costs on `zones`

These are the engine's CPU seconds in the testing build, once each, on a loaded machine.

| | a dead node | a skewed clock |
|---|---|---|
| Untouched | 1.5 | 2.4 |
| Repaired | 28 | 37 |
| Of that, the audits | 24.5 | 34 |

The audits boot three or four machines, so a cheaper boot is the thing to try next. Restarting only the services would be cheap, but would miss a disk that is not in fstab, and the skew that returns.
