# Stopping the clock in an outage

**An exposed port judged afterwards which callers an outage had harmed, from their silences and the sizes of their writes. It was wrong in three known ways.
Now the guest's clock stops during an outage, so no caller can time out in one. One rule is left: raise if the server may have given up meanwhile.**

## The design

While a call is open, guest time is lent by the client. It sends `renew_port` again as soon as it is answered, and the host answers after 25 ms.
Each renewal lets [the engine](../src/engine/exposed_ports.h) run 70 ms further. The lease is no input, so replays and siblings are untouched.

| choice | why |
|---|---|
| The lease is in guest time, and the engine keeps it. | A frozen daemon could not tell the engine to stop. A lease in wall time would let a lagging cluster race through seconds. |
| It binds only while a call is open. | A stepped `sleep 1000` still skips ahead, and a suspended client does not stop a live cluster that is not calling it. An idle port costs two calls a second, as it did. |
| A renewal first waits for the pieces of streams that the host already has in hand. | A hung disk or etcd holds up answers while the client is well. The renewal itself writes nothing to etcd. |
| After a gap, [nothing is lent](../src/host/cluster/port_lease.h) for as long again, up to 0.5 s. | A client that wakes has both a renewal and an answer to send, and the answer must win. |
| The lease grows by twice the median of the last nine round trips. | A distant client would otherwise slow its guest. The median ignores an outage. |
| It is 70 ms, and not the 250 ms first proposed. | An existing test has a caller that gives up after 100 ms. The price is 40 calls a second in place of 10. |
| A Python process with four ports or more asks every 100 ms, and is lent 220 ms. | At 25 ms, each port with an open call took 4% of a core, so 25 ports would have filled the process. |
| A listener that is starting lifts the leases. | It needs guest time to take the port from a dead client. |
| A live cluster does not make up the stopped time. | Its callers would see the outage after all. Adapters already count it as the fleet's lost time. |

## The rule that is left

A server that gives up and a server that has finished both close their connection. At first, any end during an outage of 1.5 s was reported.
That includes an end that waits behind bytes which piled up in the outage, until the client has once found the socket empty.

The audit showed that to be a mistake. One failover voided a rollout whose call had been answered whole. Any server that closes after its answer, or closes an idle connection, would have done the same.

A server can notice an outage in only two ways: it waits to send, or it waits for the caller's bytes. So an orderly end is now excused if what came meanwhile fits the socket's buffer, the caller was answered or had ended its side, and the caller sends nothing more.
For a caller that had ended its side, that is a proof. For others it misses one case: a caller that pauses in mid-request, reads the server's 408, and sends no more. 78276454 missed that too.
Excusing only the callers that had ended their side would have closed that case. But HTTP clients seldom end their side, so nearly all of the needless failures would have stayed.

Deleted: both copies of `held_up_calls`, the reading ahead, the listener's reports, and `await_room`.

## What it costs

These compare the testing build with the release build of 78276454, alternately, on 32 cores with a load of 85 to 115. So only large differences would show.

| | before | after |
|---|---|---|
| A live `minimal`'s pace over 10 s, with a call open (n = 3) | 0.998 to 1.001 | 0.997 to 1.000 |
| A Python client's CPU for one such port (n = 3) | 0.5% of a core | 3.8 to 4.1% |
| The same for 32 ports (n = 1), whose pace stayed 1.00 | 11% | 25% |
| `bench/expose.py`, a new connection (n = 8, both clients) | 64 to 100 ms | 65 to 107 ms |
| 32 MiB from the guest | 2.0 to 4.5 s | 2.4 to 3.8 s |
| 32 MiB to the guest | 1.4 to 2.7 s | 1.6 to 3.0 s |

One renewal for all of a process's ports on a host would remove most of that CPU time. It was not built.

**Tests.** `test_expose_outages.py` and `port_lease_test.cc`.
