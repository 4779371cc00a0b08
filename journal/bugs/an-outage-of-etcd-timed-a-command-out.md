# An outage of etcd timed a good command out

**A streamed command on a live cluster, which needed two guest seconds, was reported as timed out after etcd had had no quorum for eight.
It had been waiting for its output to be read.
Such a cluster's clock now stands still while the journal holds its streams up.**

**Found by** a model that checked clients' records against the promises.

**Cause.** Output leaves, and input enters, only through the journal. The clock ran on meanwhile, and a timeout is in guest time.

**Fix.** Once a call for one of a cluster's streams has waited 0.5 s for the journal, or the journal refuses all calls, the host tells the engine so, ten times a second. A live clock then stops while a task with a timeout has filled its window, or has used up the input that it was being sent.
To stop only the task's timer would have needed a new machine version, and an input to say when, which the journal could not take.
The same tester saw that a frozen host would do likewise, as its clocks made up the time. A clock now makes none up while such a task waits for its reader.

**A bug in the first fix.** It went by the oldest call of any cluster. A model that tested it slowed etcd to 0.3 s a write, and busy neighbours then stopped a cluster's clock for good.

**Cost.** Those clusters lose the time of the outage, and do not make it up. Others run on.

**What remains.** The first 0.6 s of an outage count. So does the time in which a client is cut off from the host, which the host cannot tell from a slow reader, and a wait for a task's very first input.

Until it is back, a client that is cut off looks to its host just like one that has died or has stopped reading. The guest ends the task in that time, and siblings and replays must agree on it, so the end cannot be taken back.
To stop the clock for all three would let one dead client stop a live cluster for everyone, and a timeout would never end a task whose reader has gone. So this has no fix short of a timer that the host can hold, and a promise that unread tasks never time out.
`outage_of_its_client` is expected to fail.

**Test.** `test_wall_timers.py`: `outage_of_etcd`, `does_not_race` and `slow_etcd`.
