# Testing the fixes of 0.2.0

**A model that wrote none of the code read each new mechanism, and recorded five runs under 138 faults. No confirmed data was lost, and no answer was wrong.
One rule of the audit broke, because an exposed port voided a rollout needlessly, and it held after the fix. Reading, and then staging, found the other bugs.**

The verdicts are model-labelled. The load average was 40 to 150 on 32 cores, and each run had four to eight of them, so no bound on time was checked strictly.
[An earlier entry](checking-78276454.md) has the old leads and limits.

## The records

| build | load | calls | faults | outcome |
|---|---|---|---|---|
| 796548d3 | [The audit](../tests/audit/README.md), seed 6401: three hosts, with Swarm tasks and backups. | 1,301 | 21 | All 29 rules held. The Swarms took 400 to 530 s to start, so only one reward was checked. |
| aae50632 | Two trainers, twins, shared clusters, a stream and readers of events, on four hosts, with two faults at once. | 1,171, and 4,636 events | 71 | All held. One fork waited 151 s, behind replays that needed 0.3 s of CPU time and took 23 to 35 s. |
| 90f600ee | The audit, seed 6403: four hosts, both architectures, with trainers, rewards, backups, restores, streams and ports. | 2,516 | 13 | 28 rules held, and one broke. |
| a79150ad | `bad-deploy` on real Swarms and three hosts. Twins were compared, scored, protected and backed up, and the backup was restored and scored again. | 62 scores | 16 | Every reward was right, every pair of twins was equal, and nothing raised. |
| 666c2018 | The audit, seed 6403 again, with the same faults, fewer stories, and three guests that called out. | 2,702 | 17 | All 29 rules held, with 26 exposed ports. |

Hosts and members were killed, stopped, paused, cut off, slowed, and restarted with old or empty disks. All runs but that of `bad-deploy` ended with a kill of every process, and a read of every cluster.

| verdict | promises |
|---|---|
| Held | P1 to P6, P10, P15, P19, P22, P25, P27 to P29, P31, P34 to P41, P43, P44, P46, P52 to P56, P60, P62, P63, P75, P76, P78, P79, P81, P82, P90, P91, P93, P94, P112, P113, P120, P146, P150, P156 and P160. P9 and P83 held as far as answers can show. |
| Broke | P8 and P49, for an exposed port, until 666c2018. They still break if the server sends 64 KiB in the outage and closes. In staged cases, P114 and P154 broke for a provider's passing failure, which has since been mended, and P54 under a slow etcd. |
| Unchecked | All others. They include Kubernetes, upgrades under load, full and failing disks, damaged bits, power cuts, five members, the adapters, hostile guests and every figure of speed. |

## What reading found

| mechanism | find | now |
|---|---|---|
| Going forward after `--accept-loss` | A trainer's whole lineage was lost, where 78276454 kept the last winner that the member knew. | Fixed for forks with checkpoints, which protected ones have. It is open for the others. |
| Verdicts | A file's bytes were true, so a reward file with `0` earned 1. | Fixed. |
| The patient judge | A probe that rebooted its copy spoilt a repair at an early look. | Fixed. |
| Hashing the programs' blocks | `debugfs` could point an inode at other blocks. | Fixed for files. It is open for links and folders. |
| Controls of refusals | A provider's failure that merely happens twice is scored. With half of all requests failing, that was 27% of failures. | Open. |
| Stopping the clock | A server that finishes a call during an outage voided the rollout. | Fixed for answers under 64 KiB with no TLS goodbye. |

## What held when it was attacked

- **Going forward.** A trainer ran five steps on three hosts behind a member that was down. After `--accept-loss`, both last winners and a side branch had their latest digests, and a live cluster had its latest commands. So they had when every host was killed three times while they came back.
- **Leaving.** Four hosts of six got SIGTERM up to 1.5 s apart, under load. All exited with 0, their disks were deleted, and the other two were killed. All 58 clusters of three runs were whole.
- **Stopping the clock.** No caller with a limit of 2 s failed on a live cluster when its host was killed, paused or stopped, its engine was killed or paused, its cluster moved, its peers were paused or etcd was killed. No request came twice.
- **etcd.** The keeper put back a replaced log, and left a defragmented database alone. Of two trusted voters, only one went on.
- **The new image.** Swap and loop devices in `fstab`, timers, udev's rules, modules, sysctls, limits and `rc.local` all took effect after a reboot, and siblings stayed equal.
- **Answers.** Siblings that differed only in their answers earned different rewards, also after `attach`.

These fixes were only read: stdin's rule, eras, the audit of snapshots, etcd's versions, displaced states in a backup, exports' hashes, short lives, the pace of times to live, Harbor's limit, the shell's notice, breakpoints, zstd layers, `diff --files`, the forward's log and the prune's calls. The web page was not looked at.

## The changed tests

[The promises](../docs/promises.md) are unchanged. Every hunk that removed a line from an existing test was read, and 27 tests' names have gone. All have successors that are as strict, or went with their mechanism, but for these:

| test | how it is weaker | why |
|---|---|---|
| `test_expose_outages.py`, two cases | A server that ends its side, or sends 16 MB and closes, during an outage was not to be reported. | The new rule reported every such end. The audit then broke, and short answers are excused again. |
| `test_accepted_loss.py` | A cluster comes back at a later state than the member knew, and a host that is gone must be drained first. | That is the new design, and it has an upgrade step. |
| `test_piped_input.py` | Loops and silent pipes need `-n`. | Likewise. |
| `test_rl.py`, two cases | A wrecked cluster is no longer judged within a short guest time. | The judge now waits. One case asserts instead that no probe ran. |
| Six files that score many episodes | Their limits for a hang are doubled. | Failed episodes cost more to score. |
