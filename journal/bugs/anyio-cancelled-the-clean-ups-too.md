# anyio cancelled the clean-ups too

**After a timeout of anyio, `async with fork` pruned nothing, and the command ran on.
Clean-ups now run in tasks of their own, which no cancellation reaches.**

**Who found it.** A model that tested the clients and connectors.

**The cause.** anyio cancels a task anew at every await, so each clean-up ended at its first call.

**The fix.** `runtime.shielded` decorates the cancelling and undoing of a request, and the exits of clusters, processes, contests and forwards. `asyncio.shield` alone would not do, since the caller goes on to close the connection. So a cancelled caller waits: up to 2 s, or 30 s for an undo. The clean-up then goes on in the background.

**What it costs.** One task for each exit of an asyncio block. A cancellation during an exit may be raised 2 s late.

**What remains.** A clean-up that outlasts that wait is lost if the connection is then closed.

**The test.** `test_interruptions.py`, `cancelled_at_every_await`.
