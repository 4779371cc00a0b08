# A refused drain said that every host was drained, when the others were down

**The refusal names the hosts that are down, and says to start them.**

**How it showed.** Found by a tester. With h1 dead, `drain h0` said "Every host is drained, or too old", and advised `drain --undo` or another host.

**The cause.** `NoHostFor` had one text for every way to have no candidate.

**The test.** `test_draining.py: names_the_hosts_that_are_down`.

**What it costs.** Nothing. It is still `BudgetExceeded`, and ends the drain.
