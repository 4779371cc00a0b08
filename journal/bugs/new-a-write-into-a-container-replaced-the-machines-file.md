# A write to `/proc/PID/root/...` replaced the machine's own file of that name

**The guest agent follows only the links at the end of a path, and only while their text names the file that they lead to. The kernel resolves the rest.**

## How it showed
Found by a tester of the clients. `write`, `upload` and `coppice cp` to a container's `/etc/hosts` succeeded, left it as it was, and overwrote the machine's. `read` gave the container's.

## The cause
To replace a link's target and not the link, the agent made the whole path canonical. The text of `/proc/PID/root` is `/`.

## The fix
`FollowLastLinks` in [files.cc](../../guest/agent/files.cc). A file that only such a link reaches, as `/proc/PID/fd/3` may, is written in place.

## The test
`test_a_write_into_a_container_leaves_the_machines_own_file` in `tests/test_folders.py`.

## What it costs
A new agent, so each environment boots once more. A cluster keeps the agent that it was created with, and so this bug: write there with `exec`.
