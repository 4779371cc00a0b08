# Offline siblings differed as their recording grew

**One sibling got 403 for an address, another cluster then recorded it, and the second sibling got 200.
While an agent acts, an offline cluster now gets only the files that were recorded by its group's birth, and a later one is a failure.**

A tester of the clients (a model) found it. Recording a new task under the default name, while training on old ones, was enough.
Servers' refusals already went by birth for this reason, but a miss had no such rule. Before an agent acts a miss is a failure, which is loud, so that case still sees new files.

The first fix gave the second sibling a 403 too. A tester of that fix (a model) exported, removed and imported a recording, which renewed every answer's revision, and a sibling then earned 0 in silence. A failure is loud in both cases.

`test_download_outages.py -k recording_grows` failed without the fix.

## What is left

Siblings that were forked one at a time have different births, and restored ones have none, so those can still differ. The bound should be taken once, when the agent begins, and be inherited.

If what the recording gains is itself a server's refusal, the second sibling gets that in place of the 403. A refusal's record is rewritten by later groups, so its revision does not say when it first came.
