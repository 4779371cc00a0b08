# Init could not read a pipe

`coppice init -f /dev/stdin` and `-f <(...)` failed, or left the file out. So did `--from` with a pipe.
Helm, Compose and kubectl all take such files.
`init` now copies them first.

- **Found by** a model that tested users' own projects.
- **Cause.** We passed the path to a tool that had neither our stdin nor our other descriptors, read it more than once, and wrote it into an entry for later creates.
- **Fix.** The tools read a temporary copy. If a create needs the file, the environment keeps it, readable only by its owner.
- **Cost.** None.
- **Test.** `tests/test_manifests.py: a_file_may_come_from_a_pipe`.
