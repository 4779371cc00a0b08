# A fork that could never fit closed the fleet while another waited for one host

**Before such a fork queues, it is searched for once more with no host left out. If even that could never fit, it is refused.**

**How it showed.** A fork waited for the full host h1. `fork(400, wait=8)`, in a fleet with room for 47, then waited for 8 s, and meanwhile every live fork was refused on the empty hosts. Found by a tester of the first fixes.

**Cause.** A fork that had [left some hosts to earlier ones](b07-waiting-forks-and-their-places.md) took any refusal to mean that it might fit on those.

**Fix.** `FindRoom` in `fork.cc`.

**Test.** `test_waiting_calls.py: can_never_fit`. It fails without the fix.

**Cost.** A fork that can fit only with the hosts that others wait for searches twice in each attempt, and holds room on those for a moment.
