# Who owns an ending

**Decision:** [endings.py](../python/coppice/rl/endings.py) says whether the policy, the provider or the fleet cut an episode short, and every connector asks it.
Only the policy's endings are scored. Where an error cannot say whose it is, an experiment does. [The manual](../docs/adapters.md#what-is-scored) has the table.

## The problem

MCP listed the fleet's errors, and the sandboxes listed the guest's, so each new error fell on a different side in each.
[Failures were scored](bugs/a-failure-of-the-fleet-or-the-provider-was-scored.md), and [policies could void episodes](bugs/a-policy-could-void-its-own-episode.md). There is now one list, of what a policy can bring about.

## A provider's 400

| option | |
|---|---|
| A longer list of wordings | verifiers has nine. The tenth provider's full contexts would leave the mean. |
| Score every 400 after the first turn | Some providers give 400 for an empty account, which would score every episode under way. |
| **Ask for the first turn again** | Chosen. If that is served, the model's own turns were what was refused. A refusal that plainly says "too long" saves the request. |

verifiers and Inspect drop finish reasons that they do not know, such as `abort`. There, a reply with no reason is taken as broken off if it is empty, or if an earlier one had a reason.

## A limit on wall time

| option | |
|---|---|
| Give the lost time back | Done for Inspect's working limit, which can be suspended. Harbor's timeout and Inspect's time limit offer no way. |
| Void if guest time fell behind the wall | A policy can bring that about with a busy loop. |
| Count the connection's failed attempts | A stalled host fails none, and an agent inside the guest makes no calls. |
| **Ask for the cluster's status every second** | Chosen. A gap of 5 s between answers is an outage. A second in which the cluster neither kept pace nor had a core is the host's. Neither depends on its guest. |

Any outage voids an episode that ran out of time. Waiting for a core does so only beyond half of the time, since most timeouts on a full host would otherwise leave the mean. Both thresholds are judgements, and were not measured.

## A control with the refused request's shape

"The first turn is still served" turned out to prove nothing about the model. It also held when the connector had dropped a signature, so [a model that solved the task got 0](bugs/eval-blamed-the-model-for-its-own-request.md).
The shortcut on wording was wrong too, since an error can quote the model, and our tasks say "quota". [refusals.py](../python/coppice/rl/refusals.py) replaced both.

| control | |
|---|---|
| The first turn | Has none of the fields of later turns. Replaced. |
| The last request that was served | Lacks the newest turn, which is the only new thing in the refused one. |
| The same messages, with only the outputs shortened | A model that thinks at length could still fill the context, and so void its episode. |
| **The same messages, with the model's prose, arguments and outputs shortened** | Chosen. Signed fields stay as they are, since a changed one would be refused. |

The control goes first and the repeat second, so that two refusals bracket one reply. In the other order, an outage that ended between them would be blamed on the model.

Our first version repeated the request only once. A model that checked it showed that a provider which fails half of all requests then had 27% of its failures scored.
So the request is now repeated six times, over a minute. That cuts the share to under 1%, and outlasts a limit by the minute. A full context now costs 63 s of waiting, and no CPU.

Two corners stay. If signed reasoning alone fills the context, the control is refused too, and the episode has no reward, which is reported.
A limit on an account's tokens looks just like a small context, if one request is over it, unless the provider says so in `Retry-After` or in the API's own `code`. Those two are read, and only ever take blame away from the model.
