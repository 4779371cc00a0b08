# A refusal skipped its wait, and did not say why

**Every refusal of a group that could never fit says that waiting cannot help. Found by a tester of the fixes, in the audit.**

## How it showed
With seed 8841202, during a drain and a failover, a fork of 100 with `wait=6` got `BudgetExceeded` after 0.18 s, and advised pruning. It was seen once, and the seed was not run again.

## The cause
A group that would not fit even on empty hosts is refused at once. Only `Overloaded` said so.

## The test
`RoomSearchTest.AGroupThatCanNeverFitInMemoryIsToldNotToWait`.

## What it costs
Nothing.
