# SIGTERM during a fork left its group

**A handler that called `sys.exit` during `fork` or `create` left clusters whose ids nobody knew.
Any exception from outside now undoes the call.**

**Who found it.** A model that tested the clients and connectors.

**The cause.** Only KeyboardInterrupt and asyncio's cancellation counted as interruptions there, whereas `exec` and `keep` each had a wider rule of their own.

**The fix.** All four ask `errors.is_interruption`.

**What it costs.** A `create` whose folder cannot be read makes one more call before it raises.

**What remains.** A signal may land between the return of `fork` and the start of its `with` block. A `Lease` covers that.

**The test.** `test_interruptions.py`, `whatever_a_signals_handler_raises`.
