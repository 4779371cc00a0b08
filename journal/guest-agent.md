# The agent and its channel

**The problem.** The host must run commands in a guest whose root is a model in training, which will
flush firewalls, fill disks and kill processes. The channel's state is part of every cut. And a fork
is not usable until 240 guests have each run a command.

**The channel.** We chose by argument, and built only one. SSH or anything else over eth0 dies with the
guest's network. The serial console traps on every byte and is shared with the kernel's messages.
vsock gives connections for free, but its connection state would be in our device, where guests can
attack it and every cut must carry it. A virtio serial port is a pair of byte queues, its driver is built
into Debian's kernel, and QEMU has the same device, so one image serves our benchmarks' peer too.

A byte stream has one flaw: when the agent is killed or the machine reboots, either side may be left
in the middle of a frame, and with length prefixes the reader never finds its place again. So frames
are delimited, by bytes that UTF-8 never uses, and escaped inside. The reader's whole state is one
string. The price is that the guest looks at every byte. Moving a 32 MiB file costs it this many
instructions a byte, the file system's included, which is about 100 MB in a guest second:

| | into the guest | out of it |
|---|---|---|
| text | 10.1 | 8.1 |
| random bytes | 12.3 | 9.7 |

A new agent ignores all that it reads until the host echoes its hello. Otherwise a command that was
on its way to the old agent would run although the host had reported it lost. Our first tests did not
notice when we removed that rule; one does now.

**The cost of a command**, in a fresh fork, the mean of ten:

| | instructions | pages written |
|---|---|---|
| `/bin/true` with `fork` | 1,234,000 | 281 |
| **`/bin/true` with `vfork`** | 996,000 | 249 |
| `sh -c /bin/true` | 2,025,000 | 319 |

A request that is refused, and so only crosses the channel, takes 24,000. The rest is Linux loading a
dynamic program, and its profile is flat: user code is 18%, and no kernel function reaches 4%. We
could skip the shell for simple strings, as make does. That would halve `true` and do nothing for a
real command, while changing how signals and errors look, so we don't.

**Staying alive.** Only process 1 is safe from `kill -9 -1`. We considered making the agent process 1,
with systemd in a PID namespace below it. But then the guest is a container: no kernel threads in
`ps`, and a `reboot` that isn't one. So the agent may be killed, and is made easy to restart: its
program is on a read-only mount in memory, and commands' background processes outlive it.

Two things that the tests taught us. systemd's default task limit for a service (15% of the kernel's)
failed 3 of 300 concurrent commands on a 512 MiB machine, so commands get a login session's 33%. And
once a fork bomb has filled that limit, the command that would kill it cannot start either, so when
a fork fails the agent steps out of its cgroup to try again.

## When files fill memory

The test that fills a tmpfs passed until we changed the kernel's arguments, and it had passed by luck. Started
at ten different moments, it twice ended in a panic: the kernel had killed the writer and the journal, systemd
still needed a page, and there was nobody left to kill. A memory limit on the commands' cgroup would prevent that,
but an operator would see it, and the agent shares that cgroup. So one idle process holds 16 MiB of zeros, is
the last to be killed, and comes back a minute later. With it, 40 moments of 40 passed. A machine that is filled
again within that minute can still panic, as any Linux can.
