# Testing 3ed39298

**Three models that wrote none of the code found 29 bugs in 3ed39298. Two more found 13 in the fixes, six of them regressions.
A record of 47,374 calls under 742 faults found no breach under random faults. Of 440 promises, 336 held, 16 broke in staged cases, and 88 went unchecked.**

| part | minutes | finds | the worst |
|---|---|---|---|
| The core, and the record | 65 | 8 | Pruning a parent dropped its fork's only whole copy. |
| The operator's tools | 65 | 10 | After a rollback, a restore ended a hold without bringing the state back. |
| Clients and connectors | 65 | 11 | Harbor left a failed step out of a trial's mean. |
| The fixes to etcd, hosts and backups | 30 | 4 | Rescued exports filled their host's disk. |
| The fixes to `exec`, connectors and judges | 30 | 9 | A date as a tool's arguments voided a sample in Inspect. |

The verdicts are model-labelled, and many rest on one short probe. The load average was 35 to 290, so no bound on time was checked strictly.
Most of the unchecked promises are about set-up, images, Kubernetes, adapters and etcd's options for recovery.
[tests/audit](../tests/audit/README.md) failed both of its runs, at a load of 190 to 290: replays were starved, and calls ended as `Unavailable`. That the load was the only cause was not shown.

The second readers also found that one fix had deleted two tests by mistake. They are back. [The judges' sweep](the-judges-sweep.md) has the rewards.

## The record, repeated on 1e75d8e1

Another model ran the same loads on the fixed build: 17,542 calls under 182 faults lost no confirmed data. 333 promises held, 8 broke and 99 went unchecked.
Six broke in one incident, in which [a deposed host refused good input](bugs/a-deposed-host-refused-good-input.md), and that is fixed. The other two were a script that no longer fits the client, and whose adapted form passes.

## Fixes that nobody tried to break

Pruning again after `--accept-loss`, retired logs, `--trust-disk`'s audit, lost marks, the comparison of two old fleets, and snapshots that are deleted alone.
A restore onto a full disk, a rollback within a backup, siblings across the upgrade, and the last copies of a pruned parent and of a stopping host.
Inspect's limit and the judge, `exec` at wall pace or beside an inherited stream, MCP's healed link, and the judges' handling of Docker's heartbeats and WireGuard's handshakes.
So it is for every fix to the 13 later finds, to that refusal, and to [the judge's wait for gossip](bugs/a-right-repair-met-dockers-gossip.md).

## Leads

Each was read in the code or seen once.

- A call that has waited minutes for a recovery can count that as one outage, and raise `Unavailable` just as the cluster is ready.
- After a rollback, a group's `exec` runs only on the hosts that accept their receipts, and each of the others raises `DataLoss`.
- The wait for a digest counts towards a streamed command's timeout on a live cluster.
- A member of etcd whose log advances while its database hangs would pin ever more checkpoints.
- Two voters that hear the third member, but not each other, would each remove the other under `--trust-disk`.
- `etcd-keeper` puts nothing back if the files inside each `member/` are replaced by old ones, and etcd is then killed.
- With one member's disk hung, `down` prints nothing for over a minute.
- A backup of a quarantined cluster can exit with 0 and not name it. The copy is right.
- In Harbor, the 0 of a spoilt trial beats a wrong answer where rewards are negative. A pipe that the agent leaves can hang a later step's `setup.sh`.
- In verifiers, a trace whose harness fails to start stays in `traces`. Tool calls there are not steps.
- A provider's error within a 200 that quotes the word "quota" passes for a rate limit.
- A base that is another entry's `pull` is looked for in the registry. A build inherits `OTEL_EXPORTER_OTLP_ENDPOINT`, and is slow if that port is closed.
