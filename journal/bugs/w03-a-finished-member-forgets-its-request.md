# A member that finished early forgot its group's request

**A request and its results are kept in every cluster that it names for as long as any host has a call for it open.
The ten minutes of retention begin when the last such call ends.
A host that has a call for a group reminds the other owners every 20 s.**

**How it showed.** A group `exec` ran on two hosts. One member finished at once, and the other ran on. When the second host failed, the client
sent the whole request again. After 20 s the first member had lost its result, and after 11 minutes it ran the command a second time, with no error.

**Cause.** A cluster's task log began to count as soon as its own share had been answered, though the host that relayed the request still held
that answer, and threw it away when another share met an outage.

**Fix.** `WaitingClients` knows each Exec, Advance and Inject that has a call open, and all the clusters that it names, `alongside` included.
`TaskLog::Sweep` restarts the time of such a request and of its result. For the clusters of other hosts the reminder is an Exec with the same id and no
targets, which every release takes as a request that does nothing. The loss after 20 s is that of [a result that was sent but never arrived](w01-a-result-is-dropped-before-its-client-returns.md).

**Test.** `test_retention.py: finished_early`. It fails with the planted bug `host.forget_the_unanswered`, which takes the fix out.

**Cost.** One small call every 20 s to each other owner, for a request to a group that has lasted that long. Results are held for longer.
An owner of an earlier release accepts the reminder and still forgets. So does one that no reminder has reached for ten minutes.

Found by the review of commit 3105860 that covered the API and the clients.
