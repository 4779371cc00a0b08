# A retry was told that its call was not made

**A retry that showed a receipt for lost writes got a `DataLoss` that said "This call was not made", though its first attempt had run.
The error now says that it may have, and is a `ResultLost` too.**

**Found by** CI, where `test_late_repeats.py: in_a_new_fleet` failed now and then.

**Cause.** [The receipt's check](a-client-was-not-told-that-its-fleet-went-back.md) comes before all else, and did not know of attempts.
The test met it only if its cluster was placed on h0: the new fleet's one host has that name, and a host ignores a receipt of another name.
The client also took `DataLoss` for a settled outcome, so a repeat of the request's id counted as new, and would have run again.

**Fix.** The host words its refusal by the attempt's number, and marks that of a repeat with a trailer. The client then raises an error of both classes, since the program must hear of both.
A group call that asks a host once more, after an attempt that went unanswered, now counts that as a repeat too.
The new test also showed that `exec` ran a command whose id was repeated after `ResultLost`. That error comes within a reply, so the client had taken the request for settled. It now keeps its date.

**Cost.** None.

**Test.** `test_late_repeats.py: in_a_new_fleet`, now with the cluster on each host, and `went_back`.
