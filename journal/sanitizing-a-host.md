# Sanitizing a whole host

For a long time only the engine and what is below it ran under the sanitizers. The daemon has one thread for its
state, so it seemed the less likely place for a race. But it also has spare threads, network threads, the journal's
threads and the engine's reader, and all of them hand things to that one. Two things stood in the way.

## Fibers

Both sanitizers keep a record for each stack, and Debian's Boost switches stacks without telling them. Boost can tell
them, but only with its `ucontext` back end, which means building Boost.Fiber ourselves, and then testing a scheduler
that we don't ship. We did not try that. Debian's library reaches its assembly through three exported functions, and
treats a context as opaque. So a sanitized program defines those three, and hands Boost a record of its own. The one
awkward part is knowing that a fiber has left for good, which we tell from where its last argument points.

This also let the API's fuzzer watch the daemon's stacks, for which we had turned ASan off.

## gRPC

We wanted to tell TSan of as few orderings as we could, since each one can hide a race. Making Abseil's locks visible
would have ordered any two threads that had used the same channel. So we told it only that an operation's start comes
before its completion, and suppressed the C library's calls from gRPC's own two libraries.

That was not enough: a replay of the API's corpus and the start of one fleet gave over a hundred kinds of report. gRPC
reaches the C library through OpenSSL, Abseil and the C++ library too. And the dynamic linker binds its uses of a
template to our copy, which is instrumented. Suppressing those by name would have hidden our own uses of strings and
containers. Instead nothing is watched while a thread is *inside* gRPC's core, which has few doors and never calls back
into our code. That left six kinds.

Five of the six were in Abseil's deadlock detector, which we had not known was running. Debian builds Abseil for
debugging, so gRPC's locks were keeping a graph of their order under one global lock, in our releases too, and would
have aborted the daemon at a cycle. We turned it off.

## The race

A call to another host waited on a Boost future, which suspends a fiber or blocks a thread, as the case may be. We took
its first reports for noise, rightly: it frees its state after a fence, which TSan does not follow. With that annotated,
another remained. To wake a thread, Boost sets a flag under a lock, lets go, and then signals that thread's condition
variable. A spare thread can see the flag, finish its job and end in between, and its scheduler goes with it. We never
saw it crash. Threads now wait on the standard library's future and fibers on the loop, which also did away with all
our annotations of Boost's locks.

## At exit

One run of a command, among all that the tests made, reported OpenSSL's exit handler freeing locks that a thread of gRPC's had
used. We could not make it happen again, or crash. Nothing needs that handler, so it is no longer installed.

## Clang, and time

`make races` uses Clang's TSan, where `make sanitize` uses GCC's. A fork starts a fiber for each sibling, TSan counts
each as a thread, and Clang 16's runtime is the one that was redesigned for many threads. We did not compare them.

Creating five machines took 6.3 s, much of it in the kernel, as TSan mapped fresh shadow memory for each big buffer.
Having it clear the old instead brought that to 4.0 s. Huge pages for the shadow gave 3.6 s for more memory, and we
left them off. Those are single runs on a busy machine.
