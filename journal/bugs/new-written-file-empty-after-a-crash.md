# A new file from `Machine.write` was empty after its machine lost power

**The agent now syncs a file's data before it gives the file a name.**
After `write`, any program's `fsync` and then `reboot`, the file had existed with 0 bytes. It should appear whole or not at all.

## How it showed
Found by the tester of the clients. A file that replaced an older one was whole, since ext4 flushes on such a rename.

## The cause
Any commit of ext4's journal saved the name, while the data waited for delayed allocation.

## The fix
`fdatasync` in `FileWrite::Publish`.

## The test
`test_a_new_file_is_whole_or_absent_after_a_power_cycle` in `tests/test_commands.py`.

## What it costs
A write of 100 bytes takes 0.4 ms of guest time instead of 0.2, and one of 15 MiB 172 ms instead of 157. Its pages reach the disk at once, and not within 30 s.
A cluster keeps the agent that it was created with, and so an older one keeps the bug.
