# Offline siblings differed as their recording grew

**One sibling got 403 for an address, another cluster then recorded it, and the second sibling got 200.
While an agent acts, an offline cluster now gets only the files that were recorded by its group's birth.**

A tester of the clients (a model) found it. Recording a new task under the default name, while training on old ones, was enough.
Servers' refusals already went by birth for this reason, but a miss had no such rule. Before an agent acts a miss is a failure, which is loud, so that case still sees new files.

`test_download_outages.py -k recording_grows` failed without the fix.

## What is left

If what the recording gains is itself a server's refusal, the second sibling gets that in place of the 403. A refusal's record is rewritten by later groups, so its revision does not say when it first came.
