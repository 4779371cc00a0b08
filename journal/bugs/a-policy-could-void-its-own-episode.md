# A policy could void its own episode

**A full context, a malformed tool call, a NUL in a command or two bytes at an exposed port left an episode with no reward, which raised the mean.** R03 of ee228749's list.

**Found by.** Models that tested the connectors, training and the guards.

**How it showed.** One repair among four siblings gave a mean of 1.0.

**Cause.** `coppice eval` knew a few providers' words for a full context, and sent malformed calls back to servers that refuse them. The sandboxes took `InvalidRequest` for a failure of the fleet. So did an exposed port, when a guest named port 0.

**Fix.** [endings.py](../../python/coppice/rl/endings.py) gives `InvalidRequest` to the policy. A refusal in unknown words is settled by asking for the first turn again. Only strict JSON objects, valid names and whole characters go back to a server, and an empty reply gets a stand-in. Port 0 is never dialled. A `FormatError` from a rollout's policy is a step. MCP's deadline grows with the guest time that an action asks for.

**Cost.** One more request after a refusal in unknown words.

**What remains.** In `coppice mcp --task`, a guest that needs over ten wall seconds for each of its own still reaches the deadline. A provider that answers a model's output with 403 or 500 is taken to have failed. In Harbor, an agent that stops its own container leaves the verifier nothing to run in.

**Test.** `test_endings.py`, `test_eval.py: malformed_calls`, `test_adapters.py: agents_faults`, `test_expose.py: cannot_pass`, and `test_episodes.py: never_voids`.
