# Forks of parents on different hosts were not served in order

**Hosts now tell each other how long the forks at the front of their queues have waited, and a fork keeps behind those too.**
Before, a later fork could take the room for which an earlier one waited, and small forks could starve a large one until its `wait` ended. No data was lost, and no fork was wrong.
Found by a developer, while mending [B07](b07-waiting-forks-and-their-places.md).

## The cause
`ForkQueue` belongs to the parent's owner, and knew nothing of the others' queues.

## The fix
A host sends its list to every other when the front of its queue changes, and each second while anything waits. The list has durations, so no clocks are compared.
Its journey makes a fork seem later than it is, never earlier, so no two wait for each other. A list lapses after 5 s, in case its host has died.
A fork that does not wait first asks whether those before it still do, so that it is not refused for one that has just been served.
If their host is silent the fork is `Unavailable`, and is sent again. At first it was `Overloaded`, as the tester of this fix found.
That then held up forks that had room elsewhere, as the next tester found. Now it only replaces a refusal (`does_not_wait_for_a_silent_hosts_queue`).

## The tests
In `tests/test_waiting_calls.py`, `keeps_off_the_forks_of_other_hosts_parents` fails without the fix, and `on_a_host_that_has_died` shows that a list lapses.

## What it costs
- Forks that wait are served one at a time in the whole fleet, where each host served its own. A live fork that does not wait is refused while a fork on any host waits for the same hosts.
- One new call between hosts, which is made only while a fork waits. A host of an earlier release neither tells nor is told.
- Two forks that come within the time of one message, or beside a host that cannot be reached, may be served in either order.
