# A forked worker that used the fleet crashed its trainer

**A process that was forked from one that had made a call is refused any call, and is told to use `spawn`.**

**How it showed.** `multiprocessing` workers connected while their parent had a call open. The parent died of SIGSEGV, or the workers hung past their deadlines. Found by a tester of the clients.

**Cause.** gRPC does not survive a fork, and nothing said so.

**Fix.** `require_own_grpc` in [fleet_folder.py](../../python/coppice/fleet_folder.py).

**Test.** `test_client_patience.py: forked_worker`. It fails without the fix.

**Cost.** Such workers used to work while their parent was idle, and are now refused too. Those that are forked before the parent's first call are not affected.
