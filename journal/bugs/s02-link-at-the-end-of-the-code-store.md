# A jump at the very end of the code store was linked 3 GiB past it

**A `Link` now holds its jump's offset in 32 bits, and every write of a jump checks its bounds.**
With 30 bits, the offset 2^30 became 0, and an unprivileged guest could crash any engine whose budget was 8 GiB or more.
It could also happen with no attacker.

## How it showed

The engine died of SIGSEGV in `CodeStore::WriteJump`, and every cluster on the host had to replay.

## The cause

`Link::end` is the offset just past a jump. The largest store has exactly 2^30 bytes, and its first young chunk lies at the top. If a region
filled that chunk exactly, and ended in an unlinked jump, `end` did not fit, and linking it stored four bytes at offset `0xfffffffc`.

## The fix

`Link` has 64 bits, which [the check of its page](l01-stale-translations.md) needs too, and `end` is a whole `CodeOffset`.
`WriteJump` asserts that the jump and its target are within the store.

## The test

`RunnerTest.AJumpAtTheVeryEndOfTheLargestStoreCanBeLinked`, which dies of SIGSEGV without the fix.

## What it costs

Five bytes of cold code for each jump that is not linked when it is written.

Found by the review of commit 3105860 that covered the machine.
