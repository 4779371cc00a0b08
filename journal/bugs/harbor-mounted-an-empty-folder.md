# Harbor's extra Compose file mounted an empty folder

**For a task with no Compose file, `./data` was looked for beside the extra file, and the right solution earned 0.** R06 of ee228749's list.

**Found by.** A model that tested the connectors.

**Cause.** Compose takes paths from its first file's folder. Harbor's Docker passes `--project-directory`.

**Fix.** So does the adapter, through a hidden option of `coppice init`. Its defaults are now simply the first file, so Compose merges them.

**Cost.** The adapter needs a `coppice` program of the same release.

**Test.** `test_harbor.py: lone_dockerfiles`.
