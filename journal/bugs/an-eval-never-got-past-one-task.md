# `coppice eval` never got past one refused task, or one cut error page

**Each repeat stopped at the same three failures. And a 502 that was cut short ended the run with a traceback.** H06 of ee228749's list.

**Found by.** A model that tested the connectors.

**Cause.** The stop counted episodes, and failed ones were tried first. The error's body was read outside the handler for broken connections.

**Fix.** The stop counts tasks that fail for the first time, and those that have failed before go last. A broken body is part of the refusal.

**Cost.** With a wrong key, a run tries three tasks before it stops.

**Test.** `test_eval.py: always_refused` and `passing_failures`.
