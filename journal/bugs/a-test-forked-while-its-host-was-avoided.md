# A test forked while its host was avoided

**B3. `test_a_host_that_dies_as_it_reserves_is_passed_over` sometimes found its host alive.**

**Found by** CI.

**The cause,** from the logs. The case before it leaves h1 noted as silent, and placement avoids such a host for 2 s. The fork came 1.2 s later, so h1 was never asked, and did not crash.

**The fix.** The case waits the 2 s out, with the same assertions. The product still avoids a restarted host for what is left of that time.

**Cost.** The test takes 2 s longer.
