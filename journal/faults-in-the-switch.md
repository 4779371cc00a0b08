# Faults live in the switch

## The problem

A task for an agent starts with something broken, and 48 siblings must all start with the same thing
broken in the same way. A partition, a slow link or a lossy one has to be exact across forks, hosts and
crashes, as everything else is.

## Options

**Run `tc` and `iptables` in the guests.** It needs no code of ours, and commands are recorded already.
But it needs those tools in every environment, it takes guest time, a reboot forgets it, and the agent
that is being tested can list the rules and delete them. That is right for some tasks, and is still
open to them. It is no model of a cable that has been cut.

**Keep faults in the daemon,** as a setting like `paused`. Then the cut would no longer be the whole
state: two clusters with one digest could have different futures, and an export would lose the fault.

**Make them state of the switch, changed by an input.** We chose this. A link's fault is three fields
at its receiver's port. Forks, digests, checkpoints, replay and failover needed no change at all, and the
test that kills the host passed the first time that it ran.

## What followed

**A delay belongs to the frame, not to the link.** If arrival were `sent + the link's delay`, healing a
link would make frames arrive in the past. So a frame takes its link's delay when it is switched, and a
receiver's queue is in order of arrival. After a heal new frames overtake old ones, as with netem.

**One slow link could have choked the rest.** A receiver has one queue, of 2,048 frames, and delayed
frames sit in it. A flood on a link with a second's delay would fill it, and the healthy links would
start to lose frames: a fault that nobody asked for. A queue for each link would make the worst case 15
times larger. Instead a delayed link may add a frame only while the queue is under half full.

**Loss needs no generator.** A generator would be one more piece of state, and one link's traffic would
change what another loses. A frame is lost if a hash of the link, the link's count of frames and a seed
is below the rate. The seed is that of the first machine's entropy device, which the guest's draws leave
alone and a reseed changes. So siblings lose the same frames, and reseeded ones do not.

**A healthy link is written as nothing.** The files of a cut list only links that have a fault, so a
cluster that is healed before it has sent anything has the digest that it had, and the machine version
did not have to change.

**A crash is a reset that does not boot.** It drops the memory, so a crashed machine costs only its disk.
We expected trouble from rebooting a member of `swarm`, which was set up by commands and not by files. There
was none: a manager that is crashed and rebooted rejoins WireGuard, etcd and the Swarm unaided, and
init sets its clock from the cycle counter, which runs on while it is off.
