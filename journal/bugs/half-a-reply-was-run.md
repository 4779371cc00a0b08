# Half a reply was run

**`coppice eval` ran and scored a reply that its provider had broken off with no finish reason.
Every connector took a reply that ended with `MAX_TOKENS`, or another word for a limit, as whole.**

**Found by.** A model that tested the clients.

**Cause.** Only verifiers and Inspect asked `require_a_whole_reply`. The reasons for a cut were an exact list of four.

**Fix.** `coppice eval` asks too, and tries the request again as after any failure. A reason counts as a cut if it speaks of a limit or a filter, in any case.
To take every unknown reason for a cut was rejected: a provider with its own word for a normal end would earn 0 throughout.

**Cost.** None.

**Test.** `test_endings.py`: `ends_for_no_reason`, and the row `cut-off-in-other-words`.
