# A failure of the fleet was scored, and shown to the agent

**One function, `errors.is_guests_doing`, lists the errors that may be scored. All others are raised.
A probe's cluster raises them even where it would have put them in a result.
Gymnasium and MCP pay nothing for an episode whose action the fleet cut short.**

## How it showed

A trainer was cut off for 40 s. Its host killed the probe as abandoned, and the repair scored 0. An action came back as `[m0 could not run the command]`.
After 15 s, a result that was no longer kept read as a missing file.

## The cause

Hosts gave these the reasons `TASK_FAILED` and `NOT_FOUND`, which a guest can cause too. The judge also passed over the errors in a result: those of its own read of `/proc/loadavg`,
and any of a probe that looks only at `ok`. MCP gave the model every error as a tool's result.

## The fix

The client names them `Cancelled` and `ResultLost`. For hosts of earlier releases it tells them by their text. Set-up, baseline and probes get a handle whose `exec` and `read` raise a failure of the fleet.
After a step that raised, Gymnasium asks for a `reset`. MCP answers with a JSON-RPC error, and under `--task` voids the try. How long a host keeps a result is the other half of this bug, and has its own entry.

## The tests

`tests/test_fleet_failures_in_training.py`. It puts three failures into hosts' replies, at each probe of a score, an action, a set-up, both Gymnasium environments and both MCP servers. One case has a real host end a probe.

## What it costs

An outage that outlasts the host's patience costs the episode. A guest whose agent has been replaced can word an error as an old host would, and so turn its score into an exception.

Found by the review of commit 3105860 that covered the API and the clients, and the one that covered what the documents already admitted.
