# An exposed port guessed which calls had failed

**Leaving `expose` raised if a one-way connection had been open across a suspension. It raised nothing if a streamed answer was cut, if the outage was under 5 s,
or if a hung disk held up a large answer. `coppice expose` never reported a caller.** What remained of W01 of ee228749's list, and a regression from its first fix.

**Found by.** A model that tried to break that fix, and one that checked a record of requests under faults.

**How it showed.** A guest that logged a line a second through a suspension of 6 s lost nothing, and its rollout was void. A guest that had one line of an answer, and waited 10 s for the rest, was scored.

**Cause.** The listener said only that some caller had gone, and forgot a request at the first byte of its answer. The client made up for that by blaming any lapse in the life of any open call. Its probe for lapses needs etcd, but no store.

**Fix.** The listener names the call, and says one of two things. Either the caller's kernel has refused bytes, which is proof, or the caller asked, fell silent and left.
Each client fails a call if bytes were refused just after a lapse, or if the request that went unanswered had itself come late.
Being that specific allows a lapse to be 1.5 s. A slow write counts as one too, unless a guest that does not read could have held it up.
A guest can forge a report but not a lapse, so it still cannot void its episode.
A first version took a refused TLS `close_notify` for a missed answer, as a model that tried to break it showed. A lone alert now counts for nothing, and nor does a reset just after an answer.

**Rejected.** Stopping the cluster's clock while its client is away would end the whole kind, but a suspended client would then freeze a live cluster for all its users.
Holding back a caller's close, to see whether the server would have answered in time, is exact, but makes `check()` wait as long as the outage did.

**Cost.** Two calls a second for each port, where there was one. Just after a lapse, `check()`, the block's end and Ctrl-C wait as long as the lapse lasted, up to 10 s.

**What remains.** A delay under 1.5 s is taken for latency. TCP does not show whether a caller expects an answer, so one that sends once during an outage, is silent for a second and leaves is taken to have given up.
After a connection has carried 512 KiB inward, a hung disk looks like a guest that does not read. The reply to a write would have to say how much the guest has taken.

**Test.** `test_expose_outages.py`, for both clients. `test_expose.py` no longer turns the detection off.
