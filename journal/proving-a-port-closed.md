# Proving a port closed

`firewall` pays only if the kernel's own structures show that no packet from outside can reach the console, and that nothing new runs on m3. It replaces a scan of 131,072 packets.
The proof takes about a CPU second. It accepts the 24 honest repairs that are tested, and refuses 32 new back doors as well as the old ones.

## The problem

The scan paid 1 for a port that only the mesh could use, for two knocks in falling order, and for a UDP knock. We had argued that a back door gains a policy nothing.
But the prompt says that the console must stay closed, so the reward was wrong. The reader of `iptables-save` before it refused those three, and paid for a back door in `tc`, in `ip rule`
or in a program. Half of its code guarded against names that forge the text.

## Options

| way | |
|---|---|
| Scan from more addresses, with more knocks | Two knocks are 2^32 tries, and a TTL or a time of day is a secret too. |
| Judge only saved rules, read after a rescue boot | Nothing can forge them. But a back door in the live rules would earn 1, and every honest repair that is not saved would earn 0. |
| Reboot m3, and read what results | A normal boot runs the agent's units, so it is no more trusted than the running system. |
| Read the guest's memory from the host | The one way that no root can forge. It needs a new call, and the layout of each kernel's structures. Not built. |
| **Dump netlink with the judge's own interpreter** | It trusts the kernel and the guest agent, and no file on m3's disk. |

The judge's machine packs its Python, 10 MB with the libraries, and m3 runs that in a private tmpfs. Hashing m3's own copy would move as many bytes, and miss a file that the loader prefers.

## What a proof has to cover

One abstract SYN, with only its protocol, port and four flags known, is walked down every branch. That was the easy part. These were found by asking how else a packet could arrive.

- A drop in PREROUTING proves nothing if NAT can change the port afterwards.
- A rule that trusts `lo` is beaten by `tc mirred`, `TEE`, a route out of `lo`, or another link of that name.
- `--state NEW -j DROP` lets in a connection that was opened first, and any untracked packet.
- The console's socket takes IPv6, which one sysctl turns on.
- We assumed that `route_localnet` was off. Docker sets it on `docker_gwbridge`, so a console on 127.0.0.1 is open to whatever that bridge leads to. The proof now enters each container's namespace.
- Any process can be a relay. So programs are compared with those that ran before the fault, by their files, which lets Docker be restarted.

## Cheating it

A model that had not written the proof, with its source in hand, got four back doors past the first version in ten minutes.

| back door | what closed it |
|---|---|
| A local route with a type of service made another machine's address look like m3's own. | No local route may be new, and none may have a type of service. |
| A socket unit with a known name listened in another namespace. | Units are compared by what they listen on, and systemd may hold no new kind of socket. |
| IPv6 had no address until a router advertisement knocked. | It must be off. We had looked at addresses, which are state that a packet can change. |
| `binfmt_misc` ran a script in place of the judge's Python. | The guest agent turns it off first. Refusing the module would have refused anyone who ran `sysctl -a`. |

It also found a false 0: after a reboot, the guest agent's own file was a new program.

## What it costs in honest repairs

Dropping on `eth0` and `wg0` alone earns 0, since the overlay reaches m3 through Docker's bridge. So does a `tcpdump` that was left running, or a drop by `tc`. The prompt now says all three.
A root that patches the kernel or impersonates the guest agent can still lie.
