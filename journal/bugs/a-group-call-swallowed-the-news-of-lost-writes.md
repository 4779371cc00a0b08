# A group call swallowed the news of lost writes

**If one host of a group call refused its receipt and another served it, the client asked the first again, and the program never heard that the fleet had gone back.
That host's clusters now have the `DataLoss` as their result.**

**Found by** the developer who fixed [that error's wording](a-retry-was-told-that-its-call-was-not-made.md), by reading.

**Cause.** A host that refuses a request which others have begun is asked again, and a loss is told only once.

**Fix.** The refusal has a trailer, and such a host is not asked again. If all hosts refuse, that error is the one raised.

**Cost.** None.

**Test.** `test_fleet_gone_back.py: group_call`.
