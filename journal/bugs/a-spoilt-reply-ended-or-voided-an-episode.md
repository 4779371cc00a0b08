# A spoilt reply ended or voided an episode

**Inspect ended an episode at a reply that was cut off, and ran a tool call that was. Inspect and verifiers voided one at `malformed_function_call`,
and verifiers at `content_filter`. No connector knew a full context that came as an error within the status 200.** What remained of R03 of ee228749's list.

**Found by.** A model that tried to break the fixes of R01 to R06.

**How it showed.** The same scripted model earned 1 in `coppice eval`, and 0 or nothing in Inspect. The old row for a cut-off reply expected 0, so it could not tell an episode that ended from one that went on.

**Cause.** Inspect's solver took any reply without a call for the model's last word. Both frameworks make one value of all the finish reasons that they do not know, and we took that for a breakdown.
An error in a body had the status 502 unless its code was a number.

**Fix.** The adapters read the provider's own word, and [endings.py](../../python/coppice/rl/endings.py) decides by it. A reply that was cut off is a format error even if it has calls.
Asking the turn again was rejected: it gives a policy a free try, and a greedy one would still void its episode.

**Cost.** Inspect has no public way to see one response, so the adapter sets a private attribute of its transcript, and reads an error's body from the traceback. verifiers makes one more request after a 502.

**What remains.** verifiers itself ends a trace at a finish reason that is not OpenAI's. Such an episode is scored as it stands, but does not go on.

**Test.** Six new rows of `test_endings.py`, through all three connectors.
