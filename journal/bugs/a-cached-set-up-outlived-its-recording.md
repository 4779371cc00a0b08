# A cached set-up outlived its recording

**After `recordings remove`, `create` gave a cluster with the old file while its guests downloaded the new one, and the new recording lacked the file.
A cached step now notes the answers that it got, and is used only while the recording has them.**

A tester of the clients (a model) found it. A stage's key had the recording's name, and nothing of what was in it.

| option | why not |
|---|---|
| Cache no step that has downloaded. | Every edit would install its packages again. |
| Forget a fleet's environments when a recording is removed. | It misses the cache on disk, which fleets share, and it deletes what only `environments remove` should. |
| Note one answer's revision in etcd. | An imported or restored recording has the same answers at other revisions. |
| **Note a hash of each answer.** | |

## The test

`test_download_outages.py -k cached_set_up`, which failed without the fix.

## What it costs

Eight bytes for each download in the environment's record, and one pass over the recording at each `create` of such a folder. A new fleet runs a step that downloads once, even if the cache has it.
One step's commands note only their latest 4,096 requests.
