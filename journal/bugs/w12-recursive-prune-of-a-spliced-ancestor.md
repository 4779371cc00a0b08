# A recursive prune of a spliced ancestor did nothing

**A stub lists the last 256 clusters that it stands for, and a recursive prune of one of them begins at the stub. If it cannot tell, it is refused.**
On 3105860 the same prune took the descendants for 30 s, and afterwards succeeded and took nothing.
A stub grows by up to 3.5 kB.

## How it showed

`ancestor.prune(recursive=True, missing_ok=True)`, of a pruned cluster in the middle of a dead chain, returned `[]` and left the live descendant.

## The cause

Splicing deleted the ancestor's record, and `missing_ok`, which is a group's default, passed over the id as one that was gone.

## The fix

`ResolveSpliced` replaces such an id by its stub's. A spliced cluster had one child and can get no other, so they have the same descendants.
Listing every id would undo what splicing is for. So the list is bounded, and the generations show whether it is whole.
While any stub's is not, a recursive prune of an unknown id is `NotFound`, even with `missing_ok`, and says why.
Always refusing was simpler, but would break the cleaning up of groups whose members have gone.

## The tests

`journal_test: ARecursivePruneOfASplicedAncestorTakesItsDescendants` and `ARecursivePruneOfAnAncestorThatIsForgottenIsRefused`. Both fail without the fix.

## What it costs

- A recursive prune that names an unknown id goes through all nodes once.
- The refusal above, in a fleet that has a lineage with over 256 spliced generations, or a stub that an earlier build made.
- Format: `Node.spliced_ids`, which earlier builds ignore.

Found by the review of commit 3105860 that covered what the documents already admitted.
