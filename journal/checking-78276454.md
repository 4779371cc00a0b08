# Checking the leads and limits of 78276454

**Of four old leads, two lose confirmed writes, one hid a missed warning, and one was only a wrong sentence.
Of fifteen claims that a fault has no fix or is no bug, fourteen stand, and are now in the manual.**
The verdicts are model-labelled, by a model that wrote none of the code.

## The four leads

They come from [the testing of 3ed39298](testing-3ed39298.md#leads). Each was staged on the real programs.

| lead | what happened | verdict |
|---|---|---|
| Old files under `etcd-keeper` | `wal/` and `snap/`, or the files in them, were replaced by old ones inside each `member/`, and etcd was killed. The keeper put nothing back, since it looked only for missing files or a new `member/`. The host then refused the old etcd. | Lost writes, in two stagings of two. |
| Voters that remove each other | Two voters heard the learner and not each other, and both had `--trust-disk`. Each removed the other, and both served. The first and the learner confirmed a write. After those two had restarted, the second voter's later era won, and the write was left only in `set-aside-N`. | A lost write. If the link was mended before any restart, the second voter rejoined, and nothing was lost. |
| A group's `exec` after a rollback | One member ran the command, and the other got `DataLoss` as its own error. A repeat under the same id ran it once in each, and the digests were equal. | No bug. But in three stagings of six no `DataLoss` came at all. The lost write had been passed on by another host, and a receipt covers only the host that answers. |
| A backup beside a quarantine | A cluster that had run since its checkpoint made the backup partial, with exit code 1. One whose checkpoint was current was saved, with exit code 0. Its copy had the same poison, and was quarantined again once restored. | The backup is right. The manual said that every quarantined cluster makes it partial. |

## The claims that nothing can be fixed

| claim | verdict | now in |
|---|---|---|
| Two early fleets' etcd disks look alike, and an early record has no checksum. | Stands: the bytes are those of a sound history. | [stored-formats.md](../docs/stored-formats.md) |
| Every copy is damaged, or every folder goes back. | Stands. | [limits.md](../docs/limits.md#the-fleet) |
| Harbor cannot tell slow tests from hung ones without a solution. | Stands. Giving no reward would let an agent void any trial. | [adapters.md](../docs/adapters.md#harbor) |
| A root can patch the kernel, or harm what no probe reads. | Stands. | [training.md](../docs/training.md#what-can-still-fool-the-judge) |
| A replay's last stretch has no hash. | Stands. For a result at its deadline it is a choice, since the host could raise `DeadlineExceeded` instead. That would discard a right result to guard against an unknown bug. | [limits.md](../docs/limits.md#the-end-of-a-replay-is-not-checked) |
| A disk that repeats wrong bytes looks like damage. | Stands. | [failures.md](../docs/failures.md#a-failing-disk) |
| A lost manifest pins a restarted host's store. | Stands. | [failures.md](../docs/failures.md#a-failing-disk) |
| Old machine versions are frozen. | Stands for long frames, late reseeds and frozen agents. **It falls for unread input that swells in the host's memory.** No guest sees that, and [a streamed state file](bugs/l12-a-checkpoint-that-cannot-be-loaded.md) would mend it with the same digests. | [machine-versions.md](../docs/machine-versions.md#faults-that-old-versions-keep), and the known issues |
| A real-time process draws before a reseed on amd64. | Stands for a stock kernel. It was read, and not staged. | [limits.md](../docs/limits.md#a-real-time-process-can-draw-before-a-reseed) |
| A timeout spares a daemon's work. | No bug. | [guest.md](../docs/guest.md#commands) |
| A live stream's timeout counts its client's outage. | No bug. The manual now also gives the 0.6 s of a fleet's outage that count. | [python.md](../docs/python.md#deadlines-and-cancelling) |
| Enlarged pipes give `OutputLimit`. | No bug. | [limits.md](../docs/limits.md#unread-output-in-an-enlarged-pipe) |
| `attach` keeps the caller's own writes after an import. | No bug. | [training.md](../docs/training.md) |
| Inspect's sandbox and Harbor default to a live clock. | No bug. The manual already said why. | [adapters.md](../docs/adapters.md) |
| Ports on loopback have no password, and two options of etcd can lose writes. | No bug. | [SECURITY.md](../SECURITY.md#what-remains-open), [failures.md](../docs/failures.md) |

The tests of these limits keep their marks as expected failures, so a change that lifts one is noticed.
