# Testing cold clusters, users, downloads and rewards

**A model that wrote none of the product's code recorded runs under faults, and read the new mechanisms before and as they landed. No run broke a promise.
Reading found the faults below. One was then staged, and loses a cold cluster after `--accept-loss`.** It follows [the last check](testing-shared-work.md) and [those before](testing-0.2.0.md).

The verdicts are model-labelled. The load average was 40 to 150 on 32 cores, and each run had four of them, so no bound on time was checked strictly.

## The records

Each had three hosts, three members and amd64 guests, and ended with a kill of every process and a read of every cluster. All 29 rules held in each, though some had nothing to check.

| build | load | calls | faults |
|---|---|---|---|
| 6205f444 | Seed 6422: 83 downloads by three siblings each, 53 calls that gave machine faults, forks of their past and two backups. | 1,177 | 18 |
| 6205f444 | Seed 6423: real Swarms. Seven scores of bundled and generated tasks, a replay among them, and one run of `coppice eval`. | 91 | 43 |
| Cold clusters, before they landed | Seed 6424: families that go cold after 2 s, a crowd, and backups. 118 waits ended with the cluster cold. | 3,907 | 30 |
| The same | Seed 6425: those without backups, while the object store vanished, and hosts' disks were wiped, rolled back, full or failing. | 2,598 | 24 |
| Cold clusters, as they landed | Seed 6426: cold families, downloads, machine faults and twins, with users and ephemeral hosts in the code but not in the load. | 1,244 | 18 |

The Swarm run is thin, since a score took up to six minutes on its share of the cores. A full etcd cut one score and one episode of `eval` short. Both ended with an error and no reward, as P114 requires.

| verdict | promises |
|---|---|
| Held | P1 to P3, P5, P6, P8, P10, P15, P16, P19, P27 to P29, P31, P34 to P41, P46, P52, P53, P55, P62, P63, P69, P71, P73, P75, P76, P78, P79, P81, P82, P89 to P91, P93, P94, P113, P114, P152 to P154, P156 and P166 to P168. |
| Broke | None in the records. |
| Unchecked under faults | All others. They include Kubernetes, `zones`, upgrades, users, ephemeral and sick hosts, S3, the adapters, several CPUs and hostile guests. |

## The finds

| mechanism | find | how |
|---|---|---|
| Cold clusters, with `--accept-loss` | A host's notes took a cold cluster for a pruned one, so it would have been pruned again. | Read. Fixed before it landed. |
| The same | A protected cluster that changed and went cold while the surviving member was down is `DataLoss`, though the object store has its latest state. | Staged. It is a known issue. |
| Users, with environments by name | One user could create another's environment, and replace it. | Read. Fixed before it landed. |
| Users, with episodes | Episodes made a new call that users were refused. | Read. Fixed before it landed. |
| Users, with sharing | A fork of a shared cluster can read its retained past. | Read. The manual says so. |
| Quotas, with judges | Judges took turns only when memory was short, so a quota voided the episodes of a large group. A policy could also void its own episode by forking past the quota. | Read. Fixed. |
| Drift | The healthy cluster's probes ran in order, so one that came after a slow probe was read later than the judge had read it. | Read. Fixed. |
| Environments by name | A copy of a folder finds the original's record, and so gets no name of its own. A folder that was edited to equal another kept its old content. | Read. The second is fixed. |

Most lie where two new mechanisms meet, each of which was sound by itself.

## What held when it was attacked

- **`--accept-loss`.** A new test does random work before and after a member goes down, and goes on from that member, twice. With three seeds, every cluster came back at a state of its own, and none earlier than the member knew. It has one host.
- **The tree's indexes** were only read, with the change logs and the mirror's reload. They already have tests that compare them with a scan, and nothing was found.
- **Saved files.** An unrecorded fork was saved, and its copy in another fleet stayed equal to it through the loss of its host. So did a cluster whose host was killed about when its save began. A failed save left the earlier file.
- **Cached starts** of an environment that is known only by name follow its version. We had wrongly expected a stale one.

Ephemeral hosts, sick hosts, the refusals in recordings and the tasks on `zones` were only read.

## The changed tests

**Damage to a running member of etcd.** `flip_a_bit` could miss the live copy of a record, in two ways. etcd could move the record between the search and the write. And a commit that was under way could write the record again from memory, which stopping the member does not prevent.
The test now stops the member for the flip, and then reads the record from that member alone. The read waits for any commit, and the flip is repeated until the read shows the damage. Nothing had shown before that the damage took.

**The step that 6205f444 added to the test of backups** is sound. It changes no assertion, the collection still comes after the commit, and the test fails if the crash is not reached. It passed with four seeds.
