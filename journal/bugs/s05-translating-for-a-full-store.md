# A guest hung an engine thread by running hot code while the code store was full

**Nothing is translated while the store waits to be flushed, and a translation apart needs the ration like any other.**
An unprivileged program, within its ration, had made the engine exit as hung three times in 45 s. It now runs to its end.
In the test, 200 turns of two loops had cost 400 refused allocations, and now cost none.

## How it showed

`its thread "guests" has hung`, after which every cluster on the host replayed, until the guest's cluster was quarantined.

## The cause

A translation into a full store did all its work, up to a millisecond, and then failed. It added no bytes, so it cost no ration, and the entry
stayed due, so a two-instruction loop tried again at every turn. The store is flushed only when its last visitor leaves, and that was the same step.
`TranslateApart` was not subject to the ration at all.

## The fix

The store counts its refusals since the last flush, and `Runner::MayAddCode` is false after the first. `Locate` asks it too, and charges a translation
apart to the ration of detours, so one that can never be linked is soon left to the interpreter.

## The test

`RunnerTest.NothingIsTranslatedInVainWhileTheStoreIsFull`, which fails in both its halves without the fix.

## What it costs

A machine that has used up its ration now interprets the traces that it would have translated apart.

Found by the review of commit 3105860 that covered the engine.
