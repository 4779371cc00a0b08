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

**Test.** `test_wall_timers.py`: `outage_of_etcd`, `does_not_race` and `slow_etcd`.
