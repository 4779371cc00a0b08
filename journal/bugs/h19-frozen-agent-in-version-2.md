# In machine version 2, a running command never ended once its agent froze

**While a command runs, the agent is pinged in a copy of its machine, which is thrown away. If the machine never idles, one copy is run for 5 s.**
Only a deadline had ended such a command, after 219,244 guest seconds. It now raises `AgentDown` after 22, and in version 4 after 21.
The cluster's own future is unchanged until its commands are cancelled, by recorded inputs as before.

## How it showed

A command froze the agent of a cluster that had been made before an upgrade ended, and its call never returned.

## The cause

Version 2 has no pings, and can get none, since its saved clusters must replay. `StalledAgents` saw only an agent that had been sent something and had not read it.

## The fix

At every fifth second of guest time, a machine that has commands is cloned, given a ping, and run for up to 5 ms. If the ping is not read,
it is tried every second. After 20 such seconds, in each of which the copy idled for 1 ms with the ping unread, the agent is down.

A copy that stays busy shows nothing, since a sound agent may be waiting for the CPU. If any of those was busy, one more copy is run until it reads the ping, or for 5 s.
Linux gives the agent some time in each second, even beside a real-time loop. That copy runs 4 ms at a time, in the cluster's turns and on its allowance of memory,
while the cluster's clock waits. The instants are fixed, so siblings decide alike.

A real ping, as a recorded input, would have made a sound cluster's future depend on when its host began to watch.

## The tests

In `test_agent_down.py`, `test_in_version_2_a_command_ends_if_its_agent_freezes_while_it_runs` and `test_in_version_2_that_holds_on_a_machine_that_never_idles` fail without the fix.
`test_in_version_2_an_agent_that_waits_for_a_real_time_loop_is_not_down` guards against the opposite mistake.

## What it costs

For version 2 only: a clone and up to 5 ms of interpreted guest time, every five guest seconds, for each machine with a command. The copy may take up to 64 MiB for that
moment, outside the cluster's allowance. A machine whose agent is starved runs up to 5 s more in every 20, and a live cluster lags meanwhile.
A command that freezes its agent for over 20 s and then thaws it now ends with `AgentDown`, as in later versions.

Found by the review of commit 3105860 that covered what the documents already admitted.
