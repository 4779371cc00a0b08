# Adapters, and `coppice eval`

Every adapter opens episodes by a task's name through [the cache of starts](generated-tasks.md#the-cache-of-starts), and has no state of its own.
Most of the work was to keep a failure of the fleet from becoming a reward or an observation, which three of the four frameworks do by default.

| framework | the trap | what we do |
|---|---|---|
| Inspect | It shows the model any `TimeoutError` from a tool, and our `DeadlineExceeded` is one. | The fleet's errors are wrapped in a class that it does not know. |
| Inspect | Other people's agents sleep on the host, while a stepped clock stands still. | The bare sandbox is live. Our own task has a `wait` tool, and asks for a stepped clock. |
| verifiers | When the model's server fails, the turn just ends, and the cluster would be scored 0. | Only a trace that is `ok` is scored. |
| TRL | `environment_factory` hands a tool's exception to the model, and runs rollouts one by one. | `rollout_func`, with the reward `None`. We had meant to give a failed episode its group's mean, but 1.21 leaves `None` out by itself. |
| OpenEnv | None. | |

verifiers cannot load a taskset by a dotted name, hence the top-level `coppice_verifiers`. Its 0.5.2 asks for `renderers>=0.4.1`, and imports only with 0.4.

TRL's turns are joined as tokens. Rendering the chat afresh would change what was sampled, and some templates drop earlier thinking. With several processes, each would call the
sampler a different number of times, and wait for the others for ever. That is refused until someone can test it.

## MCP

We had meant to move to the official `mcp` package. It brings some thirty packages, and Debian has none, while the server's archive ships Debian's Python alone.
Revision 2026-07-28 took 20 lines in our own server. The official Python client tests it, in both eras.

## A trajectory holds steps, not the conversation

Replaying the model's replies would make a trajectory depend on the reply parser, and would not work for an episode that a program drove. So a step now records its timeout,
which was the one input that it lacked. A step that was refused is recorded again as it was, since the record is on the judge's machine and so is part of the digest.

The page is one file beside the trajectories, and not a part of `coppice web`. A reward is read long after its cluster has been pruned, and often on another machine.
