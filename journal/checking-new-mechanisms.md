# Checking mechanisms as they are written

Cut replicas, failover on suspicion, hand-overs, parallel replays, one-round reservations, amd64 and generated tasks were all written at once.
An audit at the end would have come too late to mend anything. So someone who wrote none of them read each as it appeared, staged the likeliest
fault on the real programs, and ran [the audit](../tests/audit/README.md) on branches before they were merged.

## What that found

| finding | found by | outcome |
|---|---|---|
| A stopping host let the last copy of a cluster go, if its only neighbour was drained or was stopping too. It read its store first only when it was alone, and a drained host still counted. | reading, then staged | **Lost data.** Any host with clusters now reads its store before it stops. |
| `firewall`'s new judge paid for four back doors of four: a local route with a type of service, a known socket unit in a new namespace, IPv6 after a router advertisement, and `binfmt_misc` in place of the judge's Python. It refused one honest repair of ten, which rebooted the machine. | reading, then staged | **Wrong rewards.** All five are mended, and are cases of `test_closed_port.py`. |
| A generated task's things to leave alone were judged by their text. `iptables -I INPUT -j ACCEPT` opened the port that had to stay closed, and earned 1. So did freezing the job that must not be interrupted. | reading, then staged | **Wrong rewards.** They are [judged by effect](../python/coppice/rl/generated/swarm/holds.py). |
| Any client could change a cached start, and later episodes would inherit that. `coppice eval` left episodes that outgrew the context out of its mean, and mixed two splits in one folder. | reading | Mended before release. |
| When forks contended, 11 refusals of 1,947 said "waiting cannot help" of a group that fitted the empty fleet. | reading, then staged | None of 1,150 afterwards. The audit has a rule for it. |
| Each accusation of a host voided the requests that it was working on, so one that only its peers could not reach never finished a slow one. | reading, then staged | Accusations have a key of their own. |
| The Python client raised `ValueError` on a channel that it had closed to leave a silent host. | the audit | Mended. |

The audit found one of the seven. Its worth was in what it did not find, in code whose races no reader could have ruled out.

Two guesses about `etcd-revision` were right, but lie outside what is promised. A file that is cut short counts as none, so the host cannot then tell that all of etcd's disks
went back. And hosts that start at the same moment can all join an etcd of one member, if its list of members was edited by hand.

We found nothing wrong by reading the patches' checks, the order of a hand-over's steps, or the x86 decoder's cache.

We missed two bugs that others found. We read the TLB entries that a fork inherits, and saw nothing wrong, but on amd64 they could be for another mode of the vector unit (5598ead).
And a host kept an environment's pages for ten minutes after its last cluster. This audit requires only that no reservation is left, and `test_fleet_faults.py` that no page is.

## The runs

All ran on one machine of 32 cores that others were using, and had four hosts. None lost data or gave a wrong answer.

| system | seed | calls | faults | load average | rules broken |
|---|---|---|---|---|---|
| Early failover, hand-overs and parallel replays, before their merge | 4101 | 10,196 | 17 | 110 to 123 | 1 of 25: the `ValueError` |
| 87c182a on amd64, with eight stories | 5201 | 1,172 | 9 | 70 to 90 | 0 of 26 |
| 3cba5c3 with cut replicas and one-round reservations | 6301 | 11,812 | 10 | 105 to 150 | 2 of 26: the stalls below |
| 0badd92, with eight stories on two cores | 7417 | 5,545 | 40 | 60 to 107 | 0 of 26 |
| 5598ead | 8563 | 3,761 | 11 | 105 to 133 | 0 of 26 |
| f13be24 | not noted | 42,201 | 35 | near 20 | 0 of 26 |

In the third, the other work had a higher priority, and the audit got about six cores.

- An export gave up after 300 s, while the hosts were restarted in turn. An export that breaks off begins again, and one attempt ran for 190 s.
- A `check` took 315 s, so no fault began for 392 s. Meanwhile engines were ended for a thread that had not run for 12 s, and siblings whose page took over 4 s to fetch were rebuilt by replay.
  Both add work to a machine that has too much. We did not show that the load alone was the cause.

The run of 5598ead was starved in the same way. It broke no rule, but a move took 386 s, and a read of the same cluster 283 s. After a restart of every node, that cluster's recovery
failed three times for a page that another host had, and ended after 193 s. We suspect the 4 s limit on a fetch, after which the whole recovery begins again, but did not stage it.

An earlier attempt at the third run met no fault in five minutes. The audit's clients connected one at a time, each under the load of those before, and the faults began only after the last. They now connect first.
