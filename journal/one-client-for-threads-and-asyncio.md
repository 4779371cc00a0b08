# One client for threads and asyncio

Scripts want blocking calls, and trainers that run thousands of rollouts want asyncio. Both want types
that an editor can follow. The client holds real logic (retries, routing by host, offsets in streams,
half-closed connections), and two copies of it would drift apart.

We considered four ways, and built only the last.

- **Write both.** About 1,000 lines twice.
- **An asyncio core, with a blocking shell that hands each call to a loop in another thread.** Every call
  crosses threads twice, and the shell still repeats every signature and docstring, or loses its types.
- **Logic as generators that yield requests, with two drivers.** There is no second thread, but each public
  method again needs two typed wrappers, and a traceback runs through the driver.
- **Write it for asyncio, and have the build strip `async` and `await`**, as some HTTP and database clients do.

gRPC's two Python interfaces differ in little but those two words, so the last way took five regular
expressions. What really differs (sleeping, locks, background jobs, sockets) is in two `runtime.py` files of
about 50 lines. mypy checks both results, and a traceback in the blocking client has the line numbers of the
source. The price is that the package must be built before it is imported, which its generated messages
needed anyway.

## Streams are unary calls

A running process, a large file and a forwarded port could each have been a bidirectional gRPC stream. But
they must survive a crash of the host, so they need offsets and a way to attach again; and once they have
those, the stream adds only a second kind of failure. `Send` and `Receive` are plain calls that name an
offset, and `Receive` waits for news. One retry loop serves them and every other call.

## A retry that took twenty seconds

The first crash tests passed, but took 25 to 40 s each, and the hosts' logs showed them serving again
within 0.1 s. We had already cut gRPC's reconnection backoff to 100 ms, so we suspected recovery. It was
the client. In five trials, a blocking call that was retrying when the host came back returned after 19.5 s,
every time.

A blocking gRPC channel has no thread of its own: its sockets are polled only while some call waits on
them, and otherwise by a timer every 5 s. Our retries failed at once, since the channel was not connected,
so nobody waited, and each step of the TCP and TLS handshakes took one tick of that timer. Between retries
the client now makes a short call with `wait_for_ready`. In the same five trials the retry had finished
before `coppice up` returned. We did not set `wait_for_ready` on the calls themselves, because then a call
to a dead host would never move on to another.
