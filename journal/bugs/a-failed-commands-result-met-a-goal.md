# A failed command's result met a goal

**A goal was always met if its probe was `async def`, or gave the `Result` of a command that had failed.
A result now counts only if it succeeded, and a coroutine is refused.** It is not on ee228749's list.

**Who found it.** A model that tested the clients and connectors.

**The cause.** The judge took the truth of whatever a probe gave, and both of those objects are always true.

**The fix.** Every probe is called through one function. It turns results into their output, or false, so they can be kept too. It refuses a coroutine or a generator with `InvalidRequest`, since a probe's cluster is a blocking one, whose calls cannot be awaited. `Task` refuses an `async def` for its set-up or fault, which did nothing.

**What it costs.** Nothing.

**The tests.** `test_judgement.py`, `a_commands_result` and `an_async_probe`.
