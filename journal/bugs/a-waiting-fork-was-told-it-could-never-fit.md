# A waiting fork was told that it could never fit, and fitted seconds later

**"Even if the hosts were empty" now leaves out what other clusters cost, and counts the hosts that are down.
A fork that needs such a host waits outside the queue. It costs a walk of the list of hosts at each fork.**

**How it showed.** `fork(wait=120)` was refused at once while a host restarted, and while a hog had filled memory and disk.

**The causes.** The sum over empty hosts took in only those with a lease. And an engine's share of it came from what could be reserved now, which is nothing while no room can be made,
and which also shrinks with the queues and caches of the clusters that it has.

**The fix.** An engine goes by the least that it has ever used outside the pool. A host that is down counts with its whole budget of memory, since nothing else is known of it.
Both err towards waiting: a fork within a few per cent of the fleet's size may now use up its `wait` before it is refused.

To treat a fork that needs an absent host like any other would let one dead machine close the fleet, as [a fork that could never fit](new-a-fork-that-could-never-fit-closed-the-fleet.md) once did.
So it leaves the queue, asks once a second, and comes back with its first ticket.

**Tests.** `test_waiting_for_room.py`. Its hog shows the bug only in some runs, so `budget_test.cc: WithAFullDiskOnlyTheHog` asks the engine itself.
