# An exposed port missed a server that gave up

**If an outage made the outside server time out on a request, the guest's call failed and nothing was raised, so the rollout was scored.
Nor was an answer reported that a hung disk held up after a connection's first 512 KiB. Both now are.**

**Found by.** A model that tested the clients, and one that checked a record of requests. The second was left by [an earlier fix](an-exposed-port-guessed-which-calls-had-failed.md).

**Cause.** Only callers were watched, and their clock stands still in a crash, while the server's runs on. And past 512 KiB, a client could not tell a write that waited for the fleet from one that waited for the guest to read.

**Fix.** A call fails if, just after a lapse, a piece of its request finds that the server has hung up, or the server resets it unanswered. A TLS goodbye is no request, and a server that had ended its side before the lapse is excused.
During a lapse a client goes on reading each answer at up to 2 MiB/s, and 256 MiB in all, so that its server does not give up on sending it.
The reply to a write now says whether the guest's input is full. If so, the client first waits for room, by `await_room`, and then times the write.

**Cost.** One `poll` for each piece that a guest sends, and in `coppice expose` a thread for each that it is sent. An answer that outruns its reader takes a second call for each 512 KiB. `SendRequest` and `SendReply` each have a new field.

**What remains.** Each of these looks on the wire like a case that needs the opposite answer.

| what is misjudged | what it looks like |
|---|---|
| A server gives up on sending a large answer to a client that is suspended, or has read all that it may. | A whole answer whose end fitted the buffers. |
| A caller gives up in an outage of under 1.5 s. | A busy client's latency, which a guest can add to. With a lower threshold it could void its own episode. |
| A caller sends once in an outage, wants no answer, and leaves. | One that gave up on an answer, which its server then never sends. |

The first two are scored, and the third raises needlessly.

**Test.** `test_expose_outages.py`, for both clients: `gives_up_on_a_request`, `its_own_reasons` and `hung_disk`. Its expected failures show what remains.
