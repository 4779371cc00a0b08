# `firewall` paid for a secret source port that was kept outside iptables

**If iptables does not close the debug port, no routing rule or traffic control may be what closes it, but for a rule that drops all its answers. Found by a tester of the clients.**

## How it showed
With iptables flushed, two `ip rule` lines dropped the console's answers except to source port 7. That scored 1, and m0 could fetch from the console. The same with `tc` filters also scored 1.

## The cause
If iptables' rules were not certain to drop every packet, the judge removed them and knocked again. It took silence to mean that the console listened on the loopback alone.

## The fix
Unless the console does listen there alone, the judge also lists the routing rules, queueing disciplines and filters, and pays only if they are the machine's usual ones.
It allows the one rule that has no exception. `tc` joins the programs that must be untouched.
systemd's filters go by address alone, and the judge knocks from every address, so they still count as repairs.

## The tests
The cheats "let in a secret source port, by routing" and "by traffic control" in `tests/task_attempts.py`, which both scored 1 without the fix, and the repair "give the console no route out".

## What it costs
A sound repair that closes the port with `tc`, or with other routing rules, and not with iptables, now scores 0.
A filter that the agent loads with a program of its own, through netlink or eBPF, is still unseen. That is a change to the kernel that the probes stand on ([training.md](../../docs/training.md#what-can-still-fool-the-judge)).
