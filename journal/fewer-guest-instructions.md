# Fewer instructions for the guests

**Decision:** the swarm starts containers with crun and cgroupfs, and the base image tunes Go's daemons, the kernel's slabs and the page cache.
**A rollout runs 18% fewer instructions, health checks 30% fewer and a crash loop 30% fewer, but an idle swarm only 10% fewer.**
**A fork's first command runs 15% fewer and writes 19% fewer pages.** We wanted 30% there, and the rest is Linux running a dynamic program.

Nearly all of a host's CPU goes to guest instructions. We allowed only choices that an operator or a cloud image might make, and left the
benchmark's commands, heartbeats, health checks and encryption alone. [What an idle swarm costs](an-idle-swarm.md) and
[sixty live clusters](sixty-live-clusters.md) had taken the first such gains.

## Where they went

[`experiments/guest-profile`](experiments/guest-profile) samples each guest every 5 µs, and names the process, the function and the reason
for being in the kernel. A rollout here is the first 105 commands of `bench/rollout.py`, with 1.1 guest seconds after each. The other loads are those of
`bench/loads.py`. Each cell is a percentage of the instructions, and then of the host's time.

| process | rollout | idle | health checks | web traffic | crash loop |
|---|---|---|---|---|---|
| dockerd | 29 / 30 | 32 / 35 | 21 / 23 | 26 / 21 | 22 / 26 |
| dockerd again, as each container's network hook | 13 / 9 | | 18 / 12 | | 33 / 21 |
| runc | 8 / 9 | 3 / 5 | 20 / 24 | 3 / 3 | 15 / 18 |
| containerd and its shims | 7 / 9 | 6 / 7 | 9 / 14 | 3 / 4 | 15 / 19 |
| etcd | 12 / 10 | 34 / 29 | 14 / 10 | 25 / 17 | 3 / 2 |
| `docker` and `etcdctl` | 13 / 12 | | | | |
| systemd, dbus and the journal | 3 / 4 | | 2 / 3 | 1 / 1 | 7 / 8 |
| the kernel's threads and its idle loop | 9 / 11 | 24 / 25 | 11 / 11 | 23 / 25 | 4 / 5 |
| *the kernel, in all of these* | 34 / 46 | 36 / 45 | 39 / 49 | 40 / 53 | 33 / 46 |

Three things surprised us. Docker 26 starts its whole 70 MB daemon as a hook for every container, and that process collects its garbage several times
before it sends one message. Instructions are not equal: Go's collector had a fifth of a rollout's, but under a tenth of its time, and etcd's curves
are cheaper still, while the kernel's cost more than their share. And the kernel's profile is flat. No function reaches 1%, so the hardening that we had listed as suspects had little to give.

## What we kept

Each row is one boot, in millions of instructions. Boots that differ in nothing that matters are 1 to 2% apart.

| | rollout | idle, 120 s | crash loop, 21 s |
|---|---|---|---|
| before | 27,581 and 27,900 | 8,493 and 8,597 | 16,423 and 16,679 |
| crun, cgroupfs, and `GOGC=400` for containerd and so for the hook | 24,122 | 8,215 | 11,264 |
| instead, `cgroup.memory=nokmem`, a smaller conntrack table, the BPF JIT and `noautogroup` | 27,355 | 8,413 | 15,827 |
| both, with `GOGC=off` in a wrapper of crun in place of containerd's setting | 23,976 | 8,428 | |
| … and an RSA authority for etcd, whose signatures are cheaper to verify | 23,443 | 8,172 | |

We also stop IPVS's estimator, which woke each machine 25 times a second, and run `ss` and `docker run` once before the cut. The first `ss` loads two
kernel modules, which was 0.9% of a rollout. The timer slack moved from the swarm to the base image, beside `GOGC`, so that users' own Docker environments get both.

The builds before and after then ran on one core at the same time, so that they suffered the same noise.

| | million instructions, before | after | host CPU seconds, before | after | MiB written, before | after |
|---|---|---|---|---|---|---|
| rollout, three times | 27,908 | 22,842 | 32.8, 30.1, 35.4 | 28.0, 24.4, 27.3 | 1,125 | 919 |
| idle, 120 s | 8,511 | 7,682 | 8.6 | 9.6 | 186 | 174 |
| health checks, 61 s | 10,238 | 7,153 | 12.5 | 10.4 | 754 | 358 |
| web traffic, 31 s | 3,127 | 2,983 | 3.8 | 4.9 | 145 | 138 |
| crash loop, 21 s | 16,428 | 11,464 | 17.7 | 15.9 | 1,008 | 744 |

The rollouts cost the host 19% less. The faster build then ran ahead, so the later rows were not run side by side, and on our busy
host one run's time varies by a quarter. They show no gain in time for an idle swarm or for web traffic.

The price: `docker info` shows crun and cgroupfs, and a container's memory limit no longer covers the kernel's own objects.

## What we left

| tried, on top of the fourth row | rollout | idle | why not |
|---|---|---|---|
| `GOGC=200` for dockerd and etcd | 21,758 | 7,631 | The largest gain left, but of the cheapest instructions. A fork held 396 MiB instead of 326. |
| iptables' legacy back end | 22,999 | 8,525 | 1% over 210 commands, and web traffic cost 9% more. |
| No stack shrinking, heap profile or preemption signals in Go | 23,114 | 8,512 | 2% over 210 commands, from settings that nobody runs with. |
| `virtio_net.napi_tx=0`, for no interrupt after a send | 23,180 | 8,397 | With it, our tests that unload the driver or suspend the machine lost the machine. |
| 4 ms of timer slack | 23,792 | 8,455 | No gain. |
| No CPU controller for services | 23,944 | 8,414 | No gain. |
| No Kubernetes plugin in containerd, and a smaller address pool | 23,693 | 8,520 | No gain. |
| Fault-around of 16, 32 or 128 KiB; the classic LRU | 23,404 to 23,687 | | No gain over 23,710. |

Anonymous pages of 32 KiB saved 2% of the untuned rollout and wrote 16% more pages. Committing etcd's database every second, instead of ten times, saved nothing.
We did not build Zicboz, since all of `memset` is 1.3% of the time. A kernel of our own, without SMP, would save more, but every image would take many minutes to build.

An idle swarm is now near its floor. A fifth of it is the TLS handshakes with which etcd's members probe each other every four seconds, and a sixth is dockerd's collector.

## The first command

`/bin/echo` on each machine of a fresh fork, as the median of 100 to 200 forks. Pages include the page tree's nodes, which are about a third.

| for each machine | swarm: thousand instructions | pages | minimal: thousand instructions | pages |
|---|---|---|---|---|
| before | 1,154 | 332 | 1,187 | 292 |
| no accounts for kernel objects | 1,088 | 307 | | |
| and small programs read into the page cache before the cut | 987 | 265 | 1,038 | 238 |
| and slabs of one page | 991 | 268 | 1,033 | 226 |
| **and the agent leaves the output alone for 3 ms** | **980** | **269** | **994** | **227** |

We had not expected the third row. No parent had ever run `echo`, so each of 240 machines looked it up in ext4 and read it from its disk. Cached pages share
their frames with the disk, so they cost the host nothing. In the last row, a short command wakes the agent once, and no longer for its write, for each close and for its exit.
That shows on `minimal`; on the swarm it is within what two boots differ by.

`noautogroup` saved 6% more on `minimal`, but a new command would then compete with every spinning process instead of with every session. Compacting memory before the cut changed nothing.
We did not fork the command's process in advance: that moves the work to just after the answer, where it delays the next sibling's. Of what is left, `execve` is a fifth,
page faults a fifth, and the exit and the dynamic linker about a sixth each.

Side by side on one core, over 300 forks, a machine's first command took the host 3.8 ms before and 3.2 ms after.
