# `coppice mcp --task` scored an outage as the model's failure, if the action's deadline came first

**A deadline that passes is the model's doing only if no call found the fleet unavailable meanwhile. Otherwise the try is void.**

**How it showed.** With `--patience 900`, the host was down for 615 s of an action. The model was shown the outage, and `submit` gave 0. Found by a tester of the clients.

**Cause.** Every `DeadlineExceeded` counted as the model's own.

**Fix.** `_blaming_outages` in [tools.py](../../python/coppice/mcp/tools.py), and a count of failed attempts in the connection.
To void the try at every deadline would let a model escape a 0 by running something slow. So a host that answers, but is very slow, still uses up the model's time.

**Test.** `test_fleet_failures_in_training.py: in_an_outage`. It fails without the fix.

**Cost.** An action that would have overrun anyway is void too, if it met an outage.
