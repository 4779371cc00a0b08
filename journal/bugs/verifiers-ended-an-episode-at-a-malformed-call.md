# verifiers ended an episode at a malformed call

**At a finish reason that is not OpenAI's, such as `malformed_function_call`, verifiers ended the episode, which was scored as it stood.
The same model earned 1 in `coppice eval` and Inspect, and 0 there. The reply is now a format error, and the episode goes on.**

**Found by.** The model that fixed [the other spoilt replies](a-spoilt-reply-ended-or-voided-an-episode.md).

**Cause.** verifiers checks each reply against OpenAI's type, whose finish reason is one of five words. Any other made the reply a provider's error, which ends a trace.

**Fix.** When our environment starts, it widens that field to any string, as verifiers itself does for `service_tier`. The adapter then reads the provider's word, and [endings.py](../../python/coppice/rl/endings.py) decides by it.
It no longer looks for the reason in the text of an error.

**Cost.** The change is to a class of verifiers', so other environments in the same process accept such replies too.

**Test.** `test_endings.py`: `goes_on_after_a_malformed_call`, and the row `malformed-once`, which no longer has an exception for verifiers.
