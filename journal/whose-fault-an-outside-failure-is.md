# Whose fault an outside failure is

A server's passing refusal was recorded for good, removing a recording cut downloads in silence, and a policy could void its episode by what it asked for.
Each came from a fact that the host lacked: who is asking, when that cluster was made, or who wrote the request.
The host now has those facts. What is left is a refusal that no request can tell from a lasting one while it lasts.

## A refusal that may pass

Siblings must get one answer, and a refusal must not outlive its cause. We weighed four ways.

| | why not |
|---|---|
| Record no refusal. | Two siblings that ask a second apart differ. |
| Let a refusal expire after some minutes. | Siblings on either side of that moment differ. |
| Record a refusal for each group. | The journal grows with groups times refusals, and needs a collector. |
| **Record it for the clusters that were born by some revision.** | Chosen. |

Siblings are born in one transaction, so that line never parts them. A later cluster asks the server once, with no retries if the status is the same, and moves the line.
Statuses 404 and 410 stay for good. apt and pip probe for files that do not exist, so each group would ask again for each of those.

A bare 403 is now tested too. If an address that the origin served before gets the same 403, the origin is refusing this host, and that is a failure.

## A sequel

The host knew a sequel by its header, which any client could send. So a missing piece had to be a refusal, or a policy could have forged a failure.
The cut now keeps the hashes of the sequels that are due, and the engine says which requests are sequels. We put that in the cut and not in the task log, since a fork in mid-download must know it too.

## A policy's requests

An offline miss is an error in a set-up, and an ordinary event in an episode. Raising it only in the policy's own command was not enough: a loop in the background would fail the judge's commands.
So the cut has a flag, which is set when a task has been set up. With it, a miss is a refusal. A host that the fleet cannot reach is refused when the flag is set, before any policy could ask for it.

A served server has no address that is known to work, and a `GET /` says nothing about a model behind a proxy. The only sound control is a request that it has answered before.
That is not safe for every server, so the user says `repeatable`. The adapters always do.

The adapters had one more way out. They took wall time in which a cluster neither ran nor used a core for the fleet's fault, and gave a timeout no reward if that was most of it.
An agent that kept its model busy looked just so. Waits for served answers and broken addresses are now the agent's own.

## What has no sound fix

Five ways for a policy to void its episode are left. Each now has a test that is expected to fail. We built none of the remedies below.

| the policy | the remedy that we weighed | why not |
|---|---|---|
| Breaks a served server that may be asked only once. | An earlier `GET` as the control. | A server can list its models while none works. |
| Finds an address that always says to ask later. | Score it, if the origin answers others. | Registries limit manifests and serve the rest, so a real limit would be scored. |
| Overloads a server. | Blame the cluster that asked most. | Siblings and other tenants share the limit, so that is a guess. |
| Asks for a dead host before the fleet's first download. | Let no agent act until some host is known to answer. | Every new fleet with `--outside public` would refuse Harbor's tasks, to close a gap that the first download closes. |
| Leaves the machines busy under an oracle with a deadline. | Give 0 if the task's own `fix` keeps wall pace. | A right repair that costs more would earn 0, on some hosts and not on others. |
| The same. | Run the oracle again until the guests have had its time, and take the verdict if all runs agree. | An oracle that deletes a pod and waits for it would fail each time. |
