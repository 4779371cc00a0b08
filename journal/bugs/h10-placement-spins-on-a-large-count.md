# A drain after a group of over 256 spun the daemon's loop

**`ShareOut` plans for no more clusters than its candidates can ever seat, which is 512 each.
It raised its ceiling until all were seated, which could be never.
No caller has to know the limit.**

## How it showed
A host with the winner of a group of 300 was drained, in a fleet of two. Its loop hung, and the watchdog restarted it after 12 s.

## The cause
The warmer asks where twice the last group would go. That was 600, on one other host, and no host is given more seats than the largest group.

## The fix
`ShareOut` limits both the count and each host's room to what `Seats` can give.

## The test
`Placement.EndsWhenAskedForMoreThanTheHostsCanEverSeat`, in `placement_test`.

## What it costs
Nothing.

Found by the review of commit 3105860 that covered the fleet.
