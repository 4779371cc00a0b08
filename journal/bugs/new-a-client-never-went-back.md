# A Python client never went back to a host that had failed it

**Once a call has been failing for a second, the client tries each host that it has shunned for 5 s, and the owner too. Found by the tester of the core.**

## How it showed
Calls ended as `Unavailable` after all their patience, while a new client was answered at once:

- An owner was cut off from the other hosts alone, and had failed one call of this client's.
- After a restart of the fleet, the first host to come back was later cut off from etcd.

## The cause
A host that failed was shunned until it answered a call, and it was given none while any other host was not shunned.
A host that answers `Unavailable` on another's behalf is never shunned, so the client went round those for ever.

## The fix
`Connection._find_recovered` asks the host that has been shunned the longest whether it responds, and if so the next attempt goes there.

## The tests
`tests/test_second_chances.py` has both cases. Each failed after 120 s without the fix.

## What it costs
During an outage of over a second, a call waits up to 0.25 s for each dead host, once in 5 s.
