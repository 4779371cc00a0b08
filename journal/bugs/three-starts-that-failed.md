# Three ways in which a sound fleet did not start

**Members take turns to claim the last place in a roll call. With logs of 110 MB, a quorum comes 10 s after a power cut, where there was none after 120 s.
etcd inherits only five variables. And `up` starts a host again that ends while it is being waited for.**

## Two followers kept each other out

After a power cut with a write in flight, both followers are behind, and only one may resume. Each says that it takes part before it calls the roll, so each saw the other and withdrew.
A random pause of under 0.5 s was meant to part them, but a roll call reads whole logs, and took longer.

Each now waits its rank times twice what its last refused call took, or at first what its own log took to read. Two calls that overlapped cannot do so again unless they slow down.
Letting the lower address keep its claim would be quicker, but a member that then failed to start would hold the place. The rules that `roll_call.pml` checks are unchanged.

It costs the last of three members 0.2 s and four reads of its log. The test is `test_etcd_joining.py: last_place`.

## etcd obeyed its caller's environment

It takes every `ETCD_*` for an option, and calls its peers through `https_proxy`. A list of what to remove would miss Go's and gRPC's own variables, so there is a list of what to keep:
the paths to its program and libraries, and the resolver's settings. The test is `test_starts_and_stops.py: no_proxy`.

## `up` beside a host that was stopping

It took the host for a running one, waited for it to serve, and failed when it ended. Nothing outside a host shows that it has taken a SIGTERM, so `up` now goes by the outcome.
The test is `test_starts_and_stops.py: still_stopping`.
