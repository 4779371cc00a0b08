# Probes saw what other probes had done

**A goal's test order was charged to the agent as damage, and a goal's reboot hid a service that the agent had stopped. An audit broke what the judge then blamed on the agent.
Each probe now has [a fork of its own](../a-fork-for-each-probe.md).** T01, T06, T18 and J02 of fc7e6b33's list, with T15 and parts of T19 and T20.

**Who found it.** Testers of episodes, of the bundled judges and of a user's first tasks (models).

**The cause.** All the probes of a score ran in one fork, and drew from one stream of secret numbers. So a `keep` probe also sampled other data than its baseline had.

**The fix.** `judgement.py` lets time pass in one copy, and `probe_runs.py` forks that for each probe, with numbers of its own. Four faults of a probe's handle went with it:

- A fork that a probe makes is a handle of the same kind, without the judge among "all machines", and under the episode's lease.
- A goal's `fix` is taken within the task's `access`, and not as root on the first machine.
- `start` and `forward` are bounded by `probe_time`, as other calls were.
- A failure of the fleet during a forwarded request is raised. The probe had taken it for a server that was down.

**What it costs.** See the decision.

**The test.** `test_probes_apart.py`.
