# A guest could see where its run was broken off

**Each frame from an agent now counts as an answer at once, not when the piece of the outbox that held it has been read.**
Stepped siblings had given exit codes 7, 9, 7 and 9, and a saved fork was `DataLoss`. They now agree.
No pin moved, and there is no new machine version: this is one of the futures that versions 3 and 4 could already have.

## How it showed

Root froze its agent until that was found down, and then sent two frames within one window. Siblings that were forked meanwhile took shorter
steps, and answered differently.

## The cause

When an agent that was down answers, the commands that waited for it are opened. `Member` did that once for each piece of the outbox, and a
piece ends wherever the machine stopped: at a step's end, which the wall clock chooses, or at a page allowance. So a second frame found
such a command opened if a piece had ended before it, and unopened if not.

## The fix

`AgentChannel::Receive` tells the monitor after each frame, so nothing in the channel depends on how the stream is divided.

## The tests

`fuzz-divide` runs a cluster in whole windows beside one that is broken off, cut and reloaded at random. Without the fix it failed at seeds
178, 1043, 2036 and 3096, which are now its corpus. With it, 5,000 seeds agree, and `make test` runs 200.
`Channel.AnAgentThatWasDownIsHeardAlikeHoweverItsBytesAreDivided` tries every division of such a pair of frames.

## What it costs

Nothing in speed or format. The old behaviour was not a function of the inputs, so no build could replay all of it. A history that an earlier build
saved replays differently only if an agent that was down sent two frames in one piece, and the second was a greeting or named a command that it had
not been sent. A sound agent names no such command. The replay then fails its checks like any other that differs. In a fleet of mixed builds
such a guest can still tell an old host from a new one.

Found by the review of commit 3105860 that covered the engine.
