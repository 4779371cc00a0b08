# `os.fork()` could hang a Python client for ever

**The client turns off gRPC's preparation for forks, unless `GRPC_ENABLE_FORK_SUPPORT` is set.** Found by a developer, who repeated a test.

**How it showed.** On a busy machine, the script of `test_client_patience.py: forked_worker` hung in 6 runs of 315.

**Cause.** Before a fork, gRPC 1.51 stops its own threads and joins them. Now and then one of them never wakes. A subprocess with a `preexec_fn` takes the same path.

**Fix.** One default in [fleet_folder.py](../../python/coppice/fleet_folder.py). A forked child [is refused any call](new-a-forked-worker-crashed-its-trainer.md), so nothing needs that preparation.

A tester of the fix found that a child which made no call then crashed as it freed or closed the channels that it had inherited. A child now leaks them (`test_client_patience.py: ends_well`).

**Test.** `test_client_patience.py: stops_no_thread`. The hang itself comes only by chance, so it checks that gRPC's threads outlast a fork.

**Cost.** A program that forks workers which use gRPC for something else must set `GRPC_ENABLE_FORK_SUPPORT=1` itself. One that has used gRPC before it imports `coppice` can still hang.

**A second attempt, for that case, failed.** Setting the variable once gRPC has started changes nothing (`stops_no_thread[started first]`, expected to fail).
gRPC has a switch, `Fork::Enable`, but its Python extension exports no such symbol, and libc cannot take back one handler of `pthread_atfork`.
Replacing `os.fork` with a call that skips every handler would leave the allocator's locks held in the child.
