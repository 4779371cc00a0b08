# Freezing 0.2.0, and checking it under faults

**No run lost data or gave a wrong answer.** Five runs kept all 29 rules. The sixth had every story on too few cores, broke both rules about waiting, and never reached its end.
Reading the new code and then staging cases found eight bugs. The pins of machine version 6 turned out to cover almost nothing that it had added.

A model that wrote none of the product's code did this work. [The check before it](testing-cold-clusters-and-users.md) links to the earlier ones.

## The runs

Each is one run of [tests/audit](../tests/audit/README.md) on the testing build, on four or six cores of a machine whose load was 30 to 115. So the runs are short, and made few calls.

| seed | product's code | what it had | minutes of faults | faults | calls | rules kept |
|---|---|---|---|---|---|---|
| 501 | earlier that day | Users, cold clusters in S3, and two ephemeral hosts of five | 4 | 25 | 3,850 | 29 |
| 502 | 881a4e9e | An upgrade from 78276454 under load, on both architectures | 3 | 13 | 6,538 | 29 |
| 503 | final | Generated Kubernetes tasks | 4 | 15 | 1,597 | 29 |
| 511 | final | Every story, S3 and ephemeral hosts, on both architectures | 7 | 12 | 11,571 | **27**, and it was broken off |
| 512 | final | Generated `zones` tasks | 6 | 32 | 778 | 29 |
| 513 | final | Users, S3, one ephemeral host of four, machines' faults and rewards, on both architectures | 4.5 | 25 | 4,454 | 29 |

The final code is that of 28ab8e34. Runs 501, 512 and 513 drew on chosen faults, and not on all. Run 502 was first started with the old build's amd64 image missing, which was the audit's own mistake, and ended before any fault.

Run 503 scored only three episodes, and run 512 four. Each had the right reward, after up to 300 s among the faults. A fourth Kubernetes episode raised `DiskFull` while etcd was full, and got no reward.

### The run that broke two rules

In run 511 a `move` gave up after 240 s, a `check` took 428 s, and the faults waited for that check. We stopped the run after 16 minutes, so it had no final reading of every cluster. Its answers until then were all right.

It had about sixty clients and 160 clusters on six cores, which the whole suite was using too, at a higher priority. The audit asks for seven cores of its own.
Two hosts also burnt a core each in jemalloc's background thread. Those were the two whose wall clocks had been set back. [wrong_clock.cc](../tests/wrong_clock.cc) shifts the time that a process reads,
but not the kernel's timers, so we take it that each of that thread's waits ended at once. When we put the clocks right in mid-run, the spinning stopped, and answers rose from 11 to 170 in 30 s.

That explains some of the delay. We did not show that it explains all, and nor did we repeat the run on an idle machine. One engine was also restarted there, because its reclaimer had not run for 12 s.

The same run showed that S3 refuses a host whose clock is far off, with `RequestTimeTooSkewed`. `coppice check` names the host and the cause. The manual now says so.

## The promises

| | promises |
|---|---|
| Held on the final code, in runs that ended | Those of the rules about histories, forks, files, settings, packets, clocks, repeats, identical siblings, errors, deadlines, moves, recovery and rewards. P166, P168 and P170 are among them. |
| Broke, in run 511 | P76 and P93, by the `check`. The `move` that gave up broke the rule that every call ends. |
| Held only in run 511, as far as it went | Those of the other stories, such as backups, ports, leases, events, downloads, served origins, hostile guests and the command line. Three backups and two restores ended, and one backup was still running after ten minutes. |
| Held only on earlier code | P102, for the upgrade from 78276454. |
| Unchecked | P161 and P169. A disk that fills, which the audit has but no run drew. Quotas of cores and memory, shares, and the E2B gateway under faults. Kubernetes' bundled tasks, `kubernetes-policies` and Swarm tasks under faults. Real power cuts. |

Checkups were on in every run, and hosts were found sick in run 511. No rule looks at whether a diagnosis is right.

## What staged cases found

| part | bug | outcome |
|---|---|---|
| E2B | The administrator's gateway listed every user's templates, so deleting or rebuilding one pruned a user's template of the same name. | Fixed |
| E2B | `set_timeout` gave a paused sandbox a time to live, and it was pruned. | Fixed |
| E2B | A background command that logs hung in a fork, and after the gateway's restart, since nobody read its output. | Fixed, within [limits](../docs/e2b.md). Our script still fails, since it stops the gateway within a second of the command's start. |
| E2B | `LD_PRELOAD` among a sandbox's variables broke `files.exists`. | Fixed |
| Quotas | One policy that allocated past `--memory` kept its whole group from being scored, and so escaped its own 0. | Fixed |
| Quotas | A pruned ancestor's pages are charged to nobody. Five generations held 800 MB under a quota of 400 MiB. | [A stated limit](../docs/users.md#quotas) |
| `job` | Only the command's first process got SIGTERM. A trainer under `bash run.sh` never protected its winners, and outlived the job. | Fixed |
| `job` | With `COPPICE_OBJECTS` set, each job left its whole folder in the store. | Fixed. We did not run our case again. |

These cases held:

- A restore keeps whose recordings a fork of another user's cluster uses.
- Three users and the administrator forked one parent 96 times at once. Each copy had the right user, and the quota was exact.
- A user's recursive prune of another's pruned ancestor takes only the user's own clusters.
- Three users who waited for room on two full hosts were all served, within 6 s each time.
- A `job` that has nothing protected for a while keeps its earlier save.
- `host_date` works beside a destroyed machine.
- Six random histories of cold clusters came through `--accept-loss`, on one host. They had forks, prunes, labels and thaws in the lost time.

We only read S3's client, the wheel's scripts, and the rest of `kubeconfig`. By that reading, one damaged note in the object store stops a host from loading its notes after `--accept-loss`, until the note is deleted. We did not stage that.

## The freeze

**The pins.** Version 6 ran the same workloads as version 5, and amd64 had added only breakpoints and several CPUs. So a change to data disks, zones, shifted clocks, reimages or the gateway would have passed.
[tests/cluster_pins](../tests/cluster_pins/workloads.h) now has those, on riscv64. Each of seven small edits to that code changed at least two of its four lines.

**Stored data.** 78276454 had no archive of its own, and 5,500 lines had been added since the nearest. It now has one. c2f740b6 wrote two for 0.2.0, one of them with cold clusters, users, recordings and saved files.
For that one, the stored guest also plays the gateway, so the test sees a recording answer a guest with no server running. It is written by the testing build, since a release takes 15 minutes to make a cluster cold.
Of the 65 cases, 62 pass. The other three are those of 3fa088c's draft, which are [expected to fail](stored-fixtures.md#what-it-found).

**The old manual.** The examples of all nine pages that 78276454's own test runs passed on 881a4e9e with no change, in their short form, with groups of three.

## Tests that could fail by chance

Reading our tests' assertions found little. Measuring the searches for planted bugs found more, since a comment's rate had gone stale.

| search | found its bug | had | now has |
|---|---|---|---|
| A missing epoch check, under load | 4 times in 12 rounds, where the comment said one in two | 16 rounds | 40, though the case's time limit may end it sooner |
| `late-member` | In 7 cuts of 25 | 40 cuts | 200 |
| Three others under load | By the first round, in all 12 trials | | The same |

A search stops at its first find, so the larger budgets cost no time. They do let a rarer bug pass for found.
