# A crashing service counted as ready

A Compose service with `restart: always` that crashed a few seconds after each start passed the check for readiness.
So every fork began with a broken service.
A container must now stay up before it counts.

- **Found by** a model that tested users' own projects.
- **Cause.** The check looked at one instant, and such a container is running at most instants.
- **Fix.** A container that may restart, or has no health check, must have run for 10 s, which is Docker's own measure of a start. After a crash it must run twice as long as it did then, up to 2 minutes.
  We did not refuse every container that has restarted: many crash until their database is up, and some exit with 0 on purpose, to be run again.
- **Cost.** Up to 11 s more of the guest's time at a first create. No check can foresee a first crash that comes later: a health check of the service's own can wait for longer.
- **Test.** `tests/test_compose.py: not_ready_while_it_keeps_crashing`.
