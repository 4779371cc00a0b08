# Translated code ran with no TLB entry for its page

**Translated code is entered only while the TLB has its page's entry, and two checks keep any other bytes out of a shared translation.**
An unprivileged program had made stepped siblings differ, and root in one cluster had changed about 100 of 1,024 functions in another.
Both programs now see nothing wrong. No machine version and no pin changes.

## How it showed

`sw; fence.i;` followed by the stored instruction sometimes ran the old one, in whichever sibling translated the page first. A saved fork
of that sibling came back as `DataLoss`, or with another digest and no error.

## The cause

Translated code learns of a store to its own page by losing the TLB's `kTranslated` entry. To translate a page, `Runner::FindCode`
fetched its bytes, which inserts a `kFetch` entry in the same set. In a full set, one time in eight, that evicted the `kTranslated` entry.
The store then had nothing to forget. If the stale code next took an unlinked jump within its page, `Locate` found the translation of
the *new* bytes, and pointed the shared translation of the old ones at it, for every machine on the host.

## The fix

1. `FindCode` looks for the entry again after translating, and interprets one block if it has gone. `Enter` asserts that it is there.
2. A `Link` names the page whose code holds the jump. `Locate` asserts that a jump which passes no door leads to that same page.
3. A region is decoded from a private copy of the page, which is first hashed and compared with the hash that the translation is filed under.

The last two are the only ways in which a machine can change what a shared translation does, and neither relies on the TLB. They stop the engine rather
than refuse, because a machine that reaches either has already run wrong code. Its clusters then replay.

## The tests

In `runner_test`, `CodeSeesItsOwnStoreWhicheverEntryItsTranslationEvicted`, `AMachineThatRewritesItsCodeLeavesOthersTheirs` and
`APageIsTranslatedOnlyFromBytesWithItsHash` fail without the fix. `StaleCodeIsStoppedBeforeItIsLinkedToAnotherPage` plants the eviction
again, to test the second check alone.

The earlier fuzzers never filled a set of the TLB. `fuzz-squeeze` shrinks every cache, and with the eviction planted it failed within each of four
ranges of 100 seeds. `make test` runs 1,500 seeds of it, and 200 of `fuzz-words`.

## What it costs

One SHA-256 of a page for each region that is translated, one look in the TLB for each entry into translated code, and five bytes of cold
code for each unlinked jump. We did not time these. A cluster that had already run stale code cannot be replayed, by this build or reliably by any.

Found by the review of commit 3105860 that covered the engine.
