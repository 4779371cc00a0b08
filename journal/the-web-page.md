# Serving a page without a port, and drawing 2,000 nodes

## The problem

The hosts were to serve a page, behind the API's authentication, which is mutual TLS. Browsers make
client certificates a chore, Prometheus speaks only HTTP, and 300 hosts may share one machine, where
every thread and port counts. And the daemon has one loop, so whatever a page costs there, forks wait for.

## How it gets to the browser

1. **HTTPS on a second port of every host.** It is the plain reading, but it adds a thread and a port
   to hosts that nobody looks at, and the person must still import a certificate.
2. **The page in the command-line program, on the public API.** Hosts need nothing new, but then they
   do not serve it, and the API's answers are built on the loop (see below).
3. **A call, `Page(path)`, on the API's own port.** `coppice web` turns a browser's requests into that
   call. The authentication is the API's by construction, and the client's failover comes free.

We chose the third, and `--web` adds the first for those who want Prometheus. Both end in one function.

We first meant to trade the one-time address for a cookie. But browsers send a cookie to every port of
127.0.0.1, and `coppice forward` puts hostile guests' web servers on just those ports. So the secret is
a folder in the path, and no referrer is sent. Against markup in labels and commands there are two
defences: the page only ever makes text nodes, and its policy (Trusted Types, with none allowed) makes
the browser throw if it tries anything else.

The server is Boost.Beast, on one thread. cpp-httplib holds a thread for each connection. Our first
version capped connections and gave a handshake 10 s. A test with 300 silent callers then passed, but
its scrape took 10.1 s: anyone could have blinded Prometheus. Now each new connection past 128 pushes
out the oldest that has not yet made a request.

## What watching costs

`bench/watching.py` holds 2,000 clusters on one host, and lets each kind of watcher take turns beside
48-way forks. "api" is the second option: `List`, and `Hosts` with every cluster's activity. Ours copies
the tree 32 nodes at a time on a spare thread, and asks only for the clusters in trouble. There were
two runs, of 500 forks a row, on 32 cores with loads of 59 and 117.

| watcher | the loop's CPU, ms a second | *ready* p50, ms | *ready* p99, ms |
|---|---|---|---|
| nobody | 20, 19 | 9.3, 10.5 | 34, 47 |
| a page | 24, 22 | 9.2, 8.9 | 31, 38 |
| api | 29, 25 | 8.1, 8.9 | 30, 57 |
| ten pages | 47, 34 | 9.7, 10.6 | 36, 60 |
| api, ten times | 99, 75 | 9.4, 10.2 | 35, 54 |
| ten scrapes a second | 38, 30 | 8.9, 9.7 | 32, 51 |

We expected the plain API to show in the forks' p99. Here nothing did: the machine's own noise is larger
than any of it. The loop's CPU time is the figure to trust: a page takes 0.3% of it, and a scrape 1 to 2 ms.
Between the runs we took the cache misses
out of a sort of the host's clusters, which scrapes and the background recovery both use.

Weighing a cluster holds it up, so only the selected one is weighed, every five seconds. Its commands
come from etcd, so they are read only when its count of inputs has moved.

## Drawing

A row for each node needs 2,000 rows. But a fork's siblings differ only in state, so they are dots in
one box, and only those with children get a name and a line. With grids 16 wide, the first screenshot of
1,873 nodes showed two thirds of them, with wide empty margins. The layout now tries three widths and takes the
one that fits the window best, and 2,017 nodes fit. It never shrinks below 0.7 unasked; beyond that it
scrolls. A search that keeps one winner a step is deep and not wide, so runs of pruned ancestors become
one link: 300 generations took seven boxes. It is plain SVG, redrawn only when the tree has changed,
which took 76 to 145 ms at 2,000 nodes without a GPU. Ten times as many would want a canvas.

## Health and reflection

gRPC's library has both. In `experiments/stock_services.cc` its health service added 16 threads, or 2
once gRPC is told that there are two CPUs, as ours now is. Its reflection added one. That is less than we
feared. We kept our own, 90 lines on gRPC's published definitions, since they are fibers like every
other call, and health can ask the journal at that moment instead of being told.

## Request ids in the log

The id is in a fiber's own storage, and the log's formatter adds it, so no caller passes it along. We
first handed it by hand to the one fiber that we knew of, a recovery's. Killing an engine under a fork
showed a recovery with no id, because a fork already runs in a fiber apart from its call's. Now every
fiber inherits the id of the one that spawned it.
