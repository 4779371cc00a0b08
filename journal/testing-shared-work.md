# Testing shared work, the outside and etcd 3.7

**A model that wrote none of the product's code read the new mechanisms as they landed, and recorded runs under faults. No confirmed data was lost.
It found five wrong rewards or answers. Four were fixed, and one is a known issue. Reading and then staging found four, the benchmark one, and random faults none.**

The verdicts are model-labelled. The load average was 30 to 180 on 32 cores, and each run had four of them, so no bound on time was checked strictly.

## The finds

| mechanism | find | now |
|---|---|---|
| Tasks that cut a member of etcd off | [The right repair earned 1 or 0](where-a-step-goes.md#a-reward-that-depended-on-its-moment), by when it was made. | Fixed. |
| Looks, with `serve` | A shared wait moved an episode to a fork that nobody served. Its model calls got 403, as ordinary observations. | Fixed. |
| Looks, with answers | A look after `done` withdrew the answer and left the digest alone. A sibling with the right answer was then given that 0. | Fixed. |
| Checking programs from outside | Root changed a program, and wrote the old inode back to the disk. That earned 1, where fc7e6b33 gave 0. | Fixed. |
| Recordings | A rate limit with status 403, or one address's passing 503, became every later episode's answer. | Fixed where the server says that it will pass. |

Snapshots could also take the fleet's last room from a judge. That was found by reading and fixed, but a staged case did not fail.

## The records

Each had three hosts and three members, and ended with a kill of every process and a read of every cluster.

| build | load | calls | faults | outcome |
|---|---|---|---|---|
| df1156b7 | Seed 6411: shared cuts, unrecorded forks, looks and a served origin. | 1,377 | 22 | Every call that had an expected answer gave it. The rules did not run, since a new story had left a label out. |
| 8b5669c7 | Seed 6412: those, with trainers, twins, streams, exports, backups and ports, on both architectures. | 2,300 | 10 | All 29 rules held. Five had nothing to check. |
| eb15945a | Seed 6413: those, with trainers, twins and large outputs. Hosts and members also came back with old and empty disks. | 1,678 | 26 | 28 rules held, of which seven had nothing to check. One broke, by the story's mistake. |

That story's clean-up pruned four unrecorded forks that had been lost, and got `NotFound`, as P162 says. Each was in a host's log as lost, within 5 s of a fault. The clean-up now allows that, for unrecorded forks alone. A run of those stories with seed 6414, 11 faults and eight such losses then broke no rule.

The second run was slow. One hand-over of seven clusters took 102 s, and an export took 413 s across ten faults. Its cores were shared with the whole test suite, and the cause was not looked for.

| verdict | promises |
|---|---|
| Held | P1 to P6, P8, P10, P15, P19, P22, P25, P27 to P29, P31, P33 to P41, P43, P45, P46, P52 to P56, P60, P62, P63, P75, P76, P78, P79, P81, P82, P90, P91, P93, P94, P112, P120, P146, P150, P156, P160 and P162 to P165. P9 and P83 held as far as answers can show. P166 held in a staged case. |
| Broke | None in the records. In staged cases, P152 and P164 broke until their fixes, and P114 still does for downloads. |
| Unchecked | All others. They include real Swarms and Kubernetes under faults, downloads under faults, `--accept-loss`, full and failing disks, power cuts, five members, the adapters and hostile guests. |

## What held when it was attacked

- **etcd's upgrade.** A fleet of fc7e6b33 was killed under load, once with a member far behind, and once just after a member had been wiped. In both, an earlier member had rejoined from an empty folder. The new release had every confirmed command and fork.
- **Calls that share a stream.** 81 rounds of 12 commands and 5 single forks ran through 12 kills and pauses of hosts. Each ran once.
- **Machines.** Twins with 2 and 4 CPUs got skews, jumps, failing and slow disks, a reimage and a destroy, through moves and five kills of hosts. They stayed equal, and so did 20 forks of their past, an import and a restored backup.
- **Resting clusters.** With 1,200 paused clusters on a host, 154 lists were exact while others were forked and pruned. A time to live was kept, and the host failed over in 1.7 s.
- **`serve` and downloads.** 21 odd requests and 18 odd answers of a mock server stopped nothing. A served failure in the background was never scored.
- **The programs' check** caught an overlay, bind mounts, a write through `mmap`, a removed `/dev/vda` and a read-only disk.

The fixes to `--accept-loss` were only read, in part. The object store, preloading, placement's changes, the emulator's changes and Kubernetes' add-ons were not looked at.

## The changed tests

The hunks that removed a line from an existing test were read, up to 6a9c8c82. The tests are as strict as before, or went with their mechanism, but for these:

| test | how it is weaker | why |
|---|---|---|
| `test_upgrade.py`, `old_build_does_not_open` | The old release may be stopped by its own etcd, in place of the host's lock. So the lock's refusal may go untested. | etcd 3.4 cannot read the new log. The test still requires a refusal, and that the fleet then opens whole. |
| `exactly_once_test.cc` | It has at most 16 members, which is no longer the most. | Its guest counts only 16. |
| `store_roots_test.cc` | It requires that every root that has gone is logged, and no longer that only those are. | The copy that it compared was replaced by a log. |
| `test_etcd_version.py` | It is gone, with the refusal of old versions of etcd. | The release has its own etcd. `test_etcd_upgrade.py` checks that hosts wait for it. |

The two cases of `space_test.cc` that forbade a compaction at the latest revision now compact there, kill etcd, and require the revision. That tests the harm itself.

## What the whole suite then found

- **A diff of files hashed every file.** A cut's date was dropped on its way to the diff, so all files seemed newer than the fork. Two tests with a slow or huge file noticed.
- **A machine named `first-disk` would have clashed with a file of its export.** The file is now `first.disk`.
- **The notes made a moved folder again,** if it moved during the first collection. A check before the write narrows that to microseconds. Other writes of a host still make their parents.
- **A test damaged the wrong record of etcd.** It wrote at offsets from an earlier read, and 3.7 had reused those pages in about one run of four. It now stops the member meanwhile.
  `flip_a_bit` in `test_etcd_damage.py` only looks again before each write, so it can still miss the live copy.
- **A test of backups reached its crash only by luck.** It needs a collection that deletes a pack, and got one only if sixteen small packs happened to be joined. It now overwrites data that has just been copied.
