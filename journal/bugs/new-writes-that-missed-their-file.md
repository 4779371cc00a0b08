# `write` missed the file that its path names: mounts, links and a renamed home

**The agent resolves a path itself, as the process whose root it is in would, and overwrites a mounted file instead of replacing it.**

## How it showed

| what was wrong | found by |
|---|---|
| A `write` through `/proc/PID/root` to a bind-mounted file unmounted it in the container, and left its source as it was. In the machine's own namespace it failed. | a tester of the fixes |
| A link in a container that is absolute, or has too many `..`, led `write` and `read` to the machine's own file. `missing/../link` was written in place. | a developer, by reading |
| `write` replaced a link whose target did not exist. | a tester of the clients |
| After `/root` was renamed, a relative path, or a command's relative `cwd`, was in the old folder. | a tester of the clients |

## The cause
A rename from another mount namespace detaches a mount. Linux resolves an absolute link against the root of the caller, which is the agent.
The agent followed only links that led somewhere, and entered its folder once.

## The fix
`Resolve` in [paths.cc](../../guest/agent/paths.cc) serves reads, writes and Unix sockets. It leaves the links of `/proc` to the kernel.
`FileWrite::Overwrite` copies a staged file into a mounted one, after reserving the room.

Folders are copied by `tar` in the guest, which followed a container's absolute links to the machine's files too. Both clients now refuse a folder whose path leads out of `/proc/PID/root`.
A link to a folder that is already inside the destination is still followed as the machine would follow it.
So, as a tester of the fix found, is one in a path that is spelt `/proc/PID/cwd/LINK`, `//proc/...` or `.../MISSING/../LINK`.

## The tests
The first seven in `tests/test_guest_corners.py`. All fail without the fix. What was left [has been mended since](a-rewritten-file-lost-its-mode.md).

## What it costs
A new agent, so each environment boots once more, and a cluster keeps the agent that it was created with. One `lstat` for each part of a path.
A mounted file cannot change in one step, so a reader or a power cut can catch it half written. `/proc/PID/fd/N` is now always written in place.
