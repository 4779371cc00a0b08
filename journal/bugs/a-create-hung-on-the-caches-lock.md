# A create hung on the cache's lock

Part of H10 of ee228749's list. While another fleet was suspended with a shared store's lock, a create waited in silence.
It went on waiting after its client had left, and held up every later create of that environment.

- **Found by** a model that reviewed the design.
- **Cause.** A blocking `flock`.
- **Fix.** The lock is polled. A create says why it waits, and ends with its client. Background copies, which have other sources, give up after 10 s.
- **Cost.** Up to 20 ms after a contended lock is freed.
- **Test.** `test_a_create_that_waits_for_a_suspended_fleet_says_so_and_can_be_given_up`, in `tests/test_environment_cache.py`.
