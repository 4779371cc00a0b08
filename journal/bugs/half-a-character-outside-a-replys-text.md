# Half a character outside a reply's text

**Half of a surrogate pair in a reply's reasoning or in a tool's name still ended a whole `vf-run`. In Inspect it voided the sample, in the text too.
The episode now goes on.** It is what remained of [an earlier bug](half-a-character-crashed-verifiers.md).

**Found by.** A model that tested the clients.

**Cause.** Only some fields of a reply were mended in verifiers, and none in Inspect, whose next request could then not be encoded.

**Fix.** In verifiers, a reply with such a half anywhere is cut down to its text, or to no action if it has a call or the half is in that text. That replaces the change to its parser of streams, which its harness never saw. In Inspect, every field of the conversation is escaped before each request, after the calls have been taken as they were written.

**Cost.** verifiers loses that turn's reasoning.

**Test.** `test_unreadable_replies.py`, `arguments_that_it_cannot_read`.
