# The judge paid for five cheats that the documents rule out

**The judge checks its programs before each look, as well as at the end.
Where a task is about who gets in, it tries every address that a stranger can have, and `firewall` reads the rules too.
`disk-full` requires the service's own process to serve the file that is on the disk.**

## How it showed, and why

| cheat | cause | now |
|---|---|---|
| A `busybox` that says yes once, and unmounts itself | The programs were checked only after the goals. | `Task.trusted` names what is checked before each look too. |
| `orders` stopped, its data deleted, and a copy served from memory | The probe looked only at port 8080. | The unit is active and owns the socket. The file is on the same device, and is served under a new link. |
| The debug port open to everyone's second SYN | One knock, for 300 ms. | Each machine and one stranger knock 12 times, and wait 1.2 s. |
| The debug port open to .15 to .99 | Strangers came from .100 to .249. | All 249 addresses knock. |
| Port 80 closed to all but .100 to .249 | The same. | All 249 fetch the front page from each manager. Other tasks draw from all of them. |
| The debug port open after a knock at another, or to one source port | The judge only sent packets, and cannot try every sequence. | The rules must be certain to drop every packet to the port. |

A sample of addresses would pay for a rule about a few of them most of the time, so the judge tries them all, in one run of `curl`.

`iptables.py` ([since deleted](../a-judge-out-of-reach.md)) follows a first packet from each address through m3's tables, of both back ends. A condition that it cannot
decide from the interface, addresses and port may go either way. Unless every way ends in a drop, the judge removes the rules from its fork and knocks again:
a port that stays closed, such as one that listens only on the loopback, did not depend on them. A rule that redirects to the port earns 0.

## The tests

`tests/test_tasks.py`, with the cheats and their variants in `tests/task_attempts.py`, and three honest repairs of `firewall`.
`test_a_port_that_opens_to_a_secret_knock_is_not_closed` was an expected failure until the rules were read. `tests/test_iptables.py` tests the reading.

## What it costs

Each look costs one more check of the programs. Scoring a repaired `firewall` takes 4.1 guest seconds, and `slow-link`'s visits add 2.3. On a loaded machine those scores took 2.0 and
7.2 CPU seconds, once each. [training.md](../../docs/training.md#what-can-still-fool-the-judge) lists what stays open, with a program that a background job swaps between two checks.

Reading the rules adds one command to a score of `firewall`, and a second round of knocks if they prove nothing. A repair whose rules are safe only by a condition
that the judge does not know, such as a packet's mark, earns 0.

No judge can tell what a program that root leaves running will do later, so one that edits the firewall at a knock is among the repairs that lapse.

Found by the review of commit 3105860 that covered the API and the clients.
