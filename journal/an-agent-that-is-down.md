# An agent that is down

**The host pings a silent agent in guest time, and gives up after 15 s of idling or 60 s in all. A power cycle falls back to a boot that needs no disk.**
On a busy machine the slowest answer was 0.95 s, and after a SIGSTOP 9.5 s. Before, a write to a lost agent moved the clock 45 hours in 20 s.
Of 18 ways to ruin a disk, a normal boot survives 9, init rescues 4 by itself, and 5 need the host to ask.

## The problem

Root can mask, freeze or suspend the agent. A command then timed out like any slow one, and a transfer, which has no timeout, ran a stepped
clock flat out for ever. A power cycle did not help if the cause was on the disk, because systemd started the agent and systemd reads the disk.

## Knowing that it is down

The verdict ends commands, which a guest can see. So it has to be a function of the cut and the inputs.

| option | |
|---|---|
| A heartbeat from the agent. | Every idle machine would pay for it, and no old agent sends one. |
| A wall-clock limit in the daemon. | Siblings would part, and a busy host would look like a dead agent. That is what `deadline=` is for. |
| **A ping from the channel, while requests are open.** | Chosen for machine version 3. A command that is shorter than 5 s, with no timeout near, causes none. |
| **Looking at the port's ring from outside.** | Chosen for version 2. It changes nothing in the guest, but sees only an agent that has been sent something. |

For version 2 we first meant to send pings as recorded inputs. They would replay exactly, but a plain `sleep 60` would then have another
future than on an old host, and siblings on the two would part. So the engine only looks, at whole seconds, and holds the clock while
the daemon records a `Cancel` for each command. Commit 2e434e9 replays those to the same digest.

How long to wait came from measuring. Each figure is the slowest ping in 20 s, each sent just after a new command, in guest seconds.

| the machine has | answer | of which idle |
|---|---|---|
| 100 or 3,000 spinning processes | 0.003 | 0 |
| a fork bomb, a memory hog, or a disk being filled | 0.011 | 0 |
| a real-time process that spins | 0.95 | 0 |
| an agent that was sent SIGSTOP | 9.5 | 9.5 |

We had guessed that a fork bomb would delay the agent for many seconds, since it waits in `vfork` for a child of ordinary priority. It does not.
The last column is the useful one. An agent that can run does so before the machine idles, so idle time is strong evidence and busy time is
weak. Hence two limits. A long boot is busy, and gets the longer one.

A timeout of 2 s would still have hidden a dead agent. So the channel pings 20 ms before each timeout, and holds the timeout until
the answer comes. A healthy machine times out at the same instant as before.

Once the agent is down, a new request could fail at once. But a stepped clock would then never move, and a client that retries would
never see an agent that was only frozen for a minute. So each waits one second, unsent.

## Bringing it back

| option | |
|---|---|
| Put the unit where no mask outranks it. | There is no such folder, and drop-ins apply wherever it is. It also does nothing about `/sbin/init`. |
| Always start the agent outside systemd. | Commands would lose their unit's task limit, and would start before the system is usable. |
| Stay process 1, with systemd in a namespace. | The guest would be [a container](guest-agent.md). |
| Count failed boots on the disk, as boot loaders do. | Root can write the count, and a panic halts the machine, so it would take two power cycles. |
| **A standby process, and a fallback that the host decides.** | |

The standby covers a systemd that runs but does not start the agent, and keeps the machine's services. It exits once it sees an agent,
so a sound machine has no extra process.

Only the host outlives a panic or a power-off, so only it can try again. It leaves the boot mode in the agent's port, where init looks for 5 ms.
That needed no new device and no change to the kernel's arguments, and an old host, which leaves nothing, gets a normal boot. An agent with no shell is of
little use, so the boot files carry a static BusyBox, of 1.6 MB that all machines share.

A boot counts as good at the agent's first answer. A service that freezes the agent a second later cannot be told from a user who does the
same on purpose, so that case needs `reboot(rescue=True)`.

These designs were compared by argument. Only the chosen ones were built.
