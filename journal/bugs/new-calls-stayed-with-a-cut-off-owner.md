# Calls stayed with an owner that was cut off from etcd, and its heir killed their commands

**Once a host has been without etcd for 10 s, it ends every call that names a cluster as `UNAVAILABLE`, and the clients go to another.**
Found by the tester of the clients.

**How it showed.** A host lost only its connections to etcd, and others adopted its clusters. `exec("sleep 50")` raised `Cancelled`, "no client had waited for 30 s", though its client had waited all the time.
An `exec` or a `Process.read()` that waited for something done on the heir hung for as long as the cut lasted.

**The cause.** A waiting call looked at the journal only when it had something to answer. Until then it waited on the deposed copy, and the heir saw no client.

**The fix.** One rule in the server, and not one in each handler: such calls are interrupted, and new ones refused, until etcd answers again. Ten seconds outlast an election, and leave the client twenty to reach the heir.
The only host of a fleet can have no heir, and keeps its calls.

**The test.** `test_lost_host.py: leave_an_owner`. It fails without the fix.

**What it costs.** The host cannot tell whether the others have lost etcd too. If they have, for 10 s more than a client's patience, a waiting call now raises `Unavailable` where it used to wait on.
An export that is under way begins again. No task is killed meanwhile, and the same request id finds it.
