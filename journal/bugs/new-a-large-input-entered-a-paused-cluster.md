# A large input entered a cluster after its pause had returned

**The owner looks again whether a cluster is paused after its last wait before a task starts. If so the attempt is void, and the client's retry is refused as `Paused`.**

**How it showed.** A command with a large input waited for that to be copied to another host. `pause()` returned meanwhile. The command then entered the paused cluster,
whose digest changed, and its call waited for a `resume()`. Found by a developer, by reading.

**Cause.** The pause was looked for only before the input was stored.

**Fix.** `Recorder::TakePlaceInOrder`.

**Test.** `test_waiting_calls.py: paused_while_it_was_stored`. It fails without the fix.

**Cost.** One retry for such a command.
