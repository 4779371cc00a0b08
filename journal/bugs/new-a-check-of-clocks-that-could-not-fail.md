# The check that members' clocks agree could not fail

**The guests now measure each other's clocks, as NTP does, and the result must prove that they agree within 1 ms.
The check fails when one guest's clock is set 1.1 ms ahead.
The system kept the promise, and is unchanged.**

## How it showed

By reading. Check 21 compared the values of `clock_ns`, and a host reports the cluster's one instant for every machine.

## The fix

In [clock_spread.py](../../tests/clock_spread.py) the first machine asks each other for its time 20 times. Each answer was read between the question and the reply, which bounds the offset on both sides.
On sound clocks the bound is about 0.46 ms, which is the round trip.

## The test

`test_forking.py`: `test_the_guests_find_their_clocks_agree_...`, and `test_that_check_fails_when_a_guest_sets_its_clock`. Check 21 and the audit's `timekeeper` story take the same measure under faults.

## What it costs

About 10 s of `make test`.

Found by the review of commit 3105860.
