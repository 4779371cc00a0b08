# Hosts that are sick but alive

**Decision:** each host checks its own CPU, link and disk, and says in its reports of load when it is sick. Planners then ask it last.
With one host of six running a tenth of the time, training made 0.90 of a healthy fleet's steps, against 0.51. **With a fifth of its packets lost it made 0.59, which misses the goal of 0.75.**

## The trial

Six virtual machines of 8 cores were the hosts. [Two trainers](experiments/sick-hosts/steps.py) each forked 24 stepped Swarms, gave each three commands, and kept one, as fast as they could.
Each fault lasted 50 s, and steps count from its fifteenth second. Each column is one run of the same build.

| steps a minute, and their part of the healthy fleet's | `--checkups off` | on | steps that used the sick host: off, on |
|---|---|---|---|
| healthy | 168 | 168 | |
| its processes are stopped for 450 ms of every 500 | 86, 0.51 | **151, 0.90** | 4 of 50, 0 of 88 |
| its link is 2 Mbit/s | 141, 0.84 | 149, 0.89 | 0 of 82, 0 of 87 |
| it loses 20% of the packets that it sends | 79, 0.47 | 99, **0.59** | 23 of 46, 28 of 58 |

The host that paused called itself sick after 2.4 s, and was well 10 s after the pauses ended.

The narrow link needed no checkups here, since a planner already passes over a host that takes 50 ms to reserve. That lasts two seconds, and then the host is tried again, which is why pauses still cost half.

**The lossy host was not found.** A check was then two calls to a witness, and a second witness if one of those was slow, so most checks passed. It is now nine calls. That finds the fault in the simulation, and has not met a real link.
A link that drops for seconds at a time, and a slow disk, were not timed either.

## Choices

- **A host judges itself.** Planners could have judged each other by the time of their calls, but each sees few calls, and cannot tell whose link is slow. One verdict also gives `doctor` one cause to name.
- **Two witnesses.** A check of the link fails only if both are slow, so a sick host does not infect its neighbour.
- **Asked last, and not merely given less.** Stolen CPU time already lowers a host's capacity, but a group waits as long for one sibling on a bad host as for six.
- **Over a third sick means none is shunned.** Hosts that share a machine, or a slow network, fall sick together.
- **Recovery doubles.** A shunned host soon has no load, and then loses no CPU time. Otherwise it would return every 10 s.
- **Only pauses move clusters away.** A move needs the link and the disk, and a rollout ends within minutes anyway. A group leaves a sick parent's host, so its winners do too.

The fleet's tests turn checkups off, but for those of this feature. They freeze hosts and narrow links on purpose, and then count on where clusters go.
