# Testing 0a59a953

**Three models that wrote none of the code found 38 bugs in 0a59a953. Two more found nine in the fixes, six of them regressions.
A record of 45,436 calls under 323 faults lost no confirmed data. Of 440 promises, 315 held, 12 broke and 113 went unchecked.**

| part | minutes | finds | the worst |
|---|---|---|---|
| The record | about 60 | 11 | Nothing synced the guests before a set-up's cut, so a power cycle undid a task's fault. |
| The operator's tools | 50 | 10 | `up` lost a running etcd's deleted snapshots. |
| Clients, connectors and judges | 40 | 17 | `touch /tests` voided a trial in Harbor. |
| The fixes to etcd, hosts and backups | 25 | 4 | A lease swallowed the one error that tells of a fleet that went back. |
| The fixes to `exec`, connectors and builds | 30 | 5 | A rehearsal made `exec` drop input that was ready. |

The verdicts are model-labelled, and many rest on one short probe. Bounds on time were checked loosely or not at all, at a load average of 60 to 160.
[tests/audit](../tests/audit/README.md) judged 20,910 of the calls, and the tester's own checker the rest.

## The judges' properties

All 429 tries on 30 Swarm tasks had the right reward in 0a59a953. One named false damage, which is fixed.
The judges then gained probes. After that, the reference fixes earned 1 on the 7 fixed tasks, 13 generated Swarm tasks and 8 kinds of Kubernetes task. The other kinds and routes were not run again.

## Fixes that nobody tried to break

A hung `etcd-revision`, a flipped bit in a log, and `--trust-disk` removing a voter. Last copies, digests before output, and an undo during a drain.
Labels across an older restore, a restore whose fleet went back, retries in a new fleet, and rescued exports.
Harbor's controls, overdue providers, bounds on probes, synced set-ups, the judges' new probes, and the fixes to the nine later finds.

## Leads

Each was read in the code or seen once. All but the slow `diff --files` have since been followed up: see [the next test](testing-3ed39298.md).

- `--trust-disk` copies a snapshot without an audit. Of two retired logs, the first to call the roll is recalled, and not the longer.
- A fleet that goes back during a backup, to a moment after its start, passes the check of marks.
- On overloaded hosts, a `diff --files` beside a recovery had not ended after 147 s.
- One full disk of four refused every `create`. `doctor` does not notice a dead `etcd-keeper`.
- A tool call with a number of 5,000 digits voids an episode in Inspect and verifiers.
- After `rm /dev/stdin`, every action exits with 127.
- A Corefile that serves only two namespaces earned 1. A graceful restart of kube-apiserver, as the last action, earned 0.
