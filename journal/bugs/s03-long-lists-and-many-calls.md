# A long list, or many open calls, aborts the daemon

**A fiber no longer needs a mapping of its own, and lists and open calls have bounds that are checked before the handler runs.**
A digest of 150,000 ids is answered, and of 34,000 open calls those beyond the bound are refused. Both aborted the daemon before.

## How it showed

`terminate called after throwing an instance of 'std::bad_alloc'`, after one `Digest` with a long list (which a model could send through MCP), or about 32,000
open calls. The client's retries then aborted each host that adopted the cluster.

## Cause

Each call, and each entry of a list, had a fiber with a guarded stack, which is two of the process's 65,530 mappings. Nothing bounded either.

## Fix

- Beyond 20,000 guarded stacks, a fiber's stack comes from the heap. So no way of making fibers, known or not, runs out of mappings.
- `InParallel` uses at most 4,096 fibers. `Digest` cuts and hashes each distinct cluster once.
- `RpcServer` refuses a request that names over 262,144 clusters. It refuses public calls beyond 16,384 that are open, or 12,288 on one connection, as
  `Unavailable`, which clients send again.

## Test

[test_request_limits.py](../../tests/test_request_limits.py): the long list and the open calls fail on 3105860.

## Cost

The limits above, which [limits.md](../../docs/limits.md) states. A stack on the heap has no guard page. A call that waits for a cluster to be recovered
still counts as open after its client has gone, until that wait ends.

## Two lists in one request

The bounds above left their product: a fault that named 200,000 machines for 26,000 clusters, or an update with as many labels to remove, held the daemon's loop until its watchdog restarted it.
Now a fault names at most 128 machines, and the keys of a request's labels total at most 4,096 bytes. An update also takes each cluster once, however often it is named:
a resumption had asked for room once for each time. The tests are `not_worked_through_for_each_cluster` and `named_often_needs_room_once`.

Found by the review of commit 3105860 that covered security, and the one that covered the API and the clients, and the one that covered the fleet.
