# A drain waited for another host's frozen engine

`coppice drain` took 7 s longer while any host's engine was frozen. It came with `learned-endpoints`, and was never released.

- **Found by** CI. The test's frozen engine was killed as hung meanwhile, in 3 runs of 6.
- **Cause.** After a drain the client lists the hosts, to learn their addresses. It allowed that 5 s, and 2 s of grace.
- **Fix.** It allows 1 s. If that is too little it learns nothing, and the drain stands.
- **Cost.** After a slow answer, the client does not learn the hosts' addresses.
- **Test.** `tests/test_draining.py: a_fork_that_is_held_up`.
