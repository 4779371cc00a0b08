# Testing a system that heals itself

Coppice recovers from a crash by replay, and its client retries by itself. That is what users want, and it
makes end-to-end tests easy to fool. These are the choices we made, and the times we were fooled.

## What the crash tests record

A general checker of linearizability searches for an order that explains a history, and would need a model
of a tree of Linux machines. We made the system tell us the order instead. Each machine has a ledger, and a
command appends a unique token to it and prints all of it. Every answer thus carries that machine's whole
past, through all its ancestors, and each promise is a comparison of prefixes.

Tokens alone would miss the failure that is peculiar to replay: a recovery that runs the same commands but
takes another path. So each line also has random bytes and the nanoseconds of the guest's clock. A replay
that is wrong by one instruction would be likely to change them.

`kill -9` alone is a weak fault, because what the daemon has already sent still reaches etcd. So one fault
freezes etcd for up to 0.3 s and then kills both. The bugs that we plant (answering before the journal has
the input; forgetting request ids) are caught under that one.

The record found two real bugs, neither of which lost data:

- A repeated fork whose children had all been pruned returned the right ids, but a cut at instant 0. The
  answer was read from the children's records, which had been collected.
- When the image builder was killed along with the engine, `create` blamed the user's environment, with an
  empty explanation, instead of asking for a retry. It showed only in the long form.

## A planted bug that healed

With a stale writable TLB entry planted, the test that compares 48 forks with a replay of their parent once
passed. We guessed that the cut had fallen just where the TLB was flushed anyway, and made six cuts instead
of one. That was wrong, and made it worse: in one run all six were equal to their replays. The host's log said
why. A background checkpoint had noticed that a page changed after it was hashed, and stopped the engine. The
daemon started another and rebuilt every fork by replay, correctly. The test had compared replays with replays.

So any crash of the engine could have hidden behind a green test. We went back to one cut, the check now
requires that the engine is the same process at its end, and every test that uses the shared fleet fails if
the host's log says that the engine stopped.

The planted bugs in the cut were also weaker than they looked. At first their tests accepted any error as
"caught", which a failure to start would have satisfied; and a late member was planted in every cut, so the
replay was late in just the same way. Now they are planted only in a fork's cut, with the link counters made
to agree, so only the guests' own count or the replay can catch them.

## Making sure that cuts have frames in flight

A cut with nothing in flight tests nothing. The probe's members each send a packet every 500 µs on average,
over links with a latency of 200 µs. In one run, 902 of 1,000 cuts had frames in flight, 1,925 in all. Every
packet carries at least one of 160 tokens, so no socket can overflow, and any loss is the fork's. Forks that
arrive together can share an instant, so the test counts distinct moments, not requests.
