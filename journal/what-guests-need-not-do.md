# What guests need not do

**Decision:** the image and the bundled environments drop work that an operator would not miss. The software is still stock, and keeps its TLS.
**An idle Kubernetes runs 36% fewer instructions, `kubectl get` 48% fewer, and a crash-looping Swarm 20% fewer. An idle Swarm runs only 3% fewer.**
The goal was to halve an episode's CPU time, and these do not reach it. They are counts of instructions, and what went was mostly cheaper than the average instruction.

## How we looked

[`bench/guest_profile.py`](../bench/guest_profile.py) samples every 50,021st instruction, and names its process and function. It adds about 4% to the engine's time while it is on.
In ten episodes of `bench/scored_step.py` on `swarm`, dockerd had 26% of the host's time, interrupts in the idle task 12%, etcd 10% and the `docker` command 5%. No function of the kernel had over 1.1%.

The sampler names functions but not their callers. Go's own `GODEBUG=inittrace=1` found the largest single item, which had looked like compression and regular expressions.

## What we kept

Each figure is one run, in millions of instructions. The "after" of Kubernetes is a new boot that has all of these changes and a new add-on, so each row gives the process that its change acts on.

| change | load | before | after |
|---|---|---|---|
| Readiness probes of the scheduler and etcd every 10 s. Each of the scheduler's is an RSA handshake. | the scheduler, 60 idle seconds | 1,380 | 214 |
| `GODEBUG=gcstoptheworld=2` for containerd and its shims | Kubernetes's shims, likewise | 1,946 | 426 |
| | the Swarm's shims | 125 | 45 |
| No `hugetlb`, `rdma` or `misc` controller, and those probes | the kubelets | 3,851 | 2,768 |
| *All three* | *the whole idle Kubernetes* | *10,475* | *6,679* |
| `GOGC=400` for `kubectl` | `kubectl get pods -A` | 344 | 289 |
| … and its shortest catalogue of messages | | 289 | 182 |
| `GOGC=400` for `helm` | `helm list` | 278 | 219 |
| `GOGC=400` for `etcdctl` | `etcdctl get` | 89 | 82 |
| udev's rules skip containers' links | a Swarm with five crash-looping replicas, 20 s | 16,834 | 13,533 |
| 16 rounds of SCRAM for the shop's database | not measured alone | | |

- **The shims** force a collection every 30 s, and containerd gives each four threads whatever the machine has. On one CPU, the thread that waits for the sweep spins until the kernel runs the thread that holds the last span. A collection that stops the world has nothing to wait for.
- **The kubelet** lists the pods' cgroups every two seconds, once for each controller, though under cgroups v2 they are all one folder.
- **kubectl** spent 30 of its 70 ms loading translations. It compresses the catalogue into a ZIP file in memory, unpacks it again and parses it, even for English. The French catalogue has seven lines, all of them help for `config` and `annotate`.
  So a script chooses French for the common verbs, unless help is asked for or the user has set another language. [A test](../tests/test_kubernetes.py) compares what the two print, so a kubectl with a longer catalogue is noticed.
- **udev** ran `systemd-sysctl` and made systemd load a device unit for every link. We had [left this](bugs/an-image-without-udev-punished-right-repairs.md) as a guess by a link's name. But a name with seven random digits is one that no setting can hold, and a link such as `veth0` is treated as before.

An idle sibling of the new Kubernetes owns 392 MiB after 60 s. An earlier measurement of the old one gave 365 MiB, but the new one has a further add-on on every node, and we did not separate the two causes.

## What failed, or was left

| idea | result |
|---|---|
| One late udev rule with `RUN:=""` and `TAG-="systemd"` | 15,785. A tag that has been removed still reaches systemd, and the empty command logs two errors for each event. `TAG="container"` gave 14,393. |
| No udev at all | 12,656, which bounds what is left. The image needs udev. |
| `GOGC=400` for `docker` | No gain: it never collects. |
| `GOGC=off` for `kubectl` | 281 against 289, and a `kubectl get --watch` would grow without end. |
| `swarm` on amd64 | With an operator's commands, 23% fewer instructions and the same CPU time: 0.243 cores against 0.241, raced on one core. |
| `psi=0` | About 0.5% of the time by the profile, and `/proc/pressure` would go. Not built. |
| A higher `GOGC` for dockerd | Its collector is about 5% of a step's time, but each sibling would hold more memory. Not built. |

What remains of a crash loop is Docker's own design. Of its 13,533, dockerd has 4,735, and 2,197 are dockerd started again as a hook, which spends 93 of its 216 ms splitting 10.0.0.0/8 into subnets. Some twenty runs of `iptables` for each container have 2,094, and the shims 1,451.
What remains of an idle Swarm is dockerd's gossip and collector, and the new TLS connection over which etcd's leader asks for versions every four seconds. We found no setting for any of these.
