# An unreadable tool call voided its episode

**In Inspect and verifiers, a tool call with a number of 5,000 digits left the episode with no reward. So did deep nesting or half of a surrogate pair in verifiers, and a wrong date in Inspect.
Each is now a format error, and the episode goes on.**

**Found by.** A model that tested the clients.

**Cause.** Both frameworks expect only errors of syntax from their parsers. The adapters took any other error for the provider's.

**Fix.** In Inspect, any error that arises in its parser of calls is a malformed call. So are arguments that it reads as YAML and that are no JSON, such as a right date, as a second tester found. In verifiers, the task's interceptor replaces such a reply with one that has no action.
A first version changed verifiers' parser of streams. That did nothing, since its harness is sent the provider's own bytes.

**Cost.** The transcript has `[no output]` in place of that reply.

**Test.** `test_unreadable_replies.py`, `arguments_that_it_cannot_read`.
