# A rewritten file lost its mode, and a folder's upload left its container

**A file that exists now keeps its mode, owner and extended attributes, however it is written. The agent unpacks folders itself, by the rules of `write`.
A folder of 1,000 new files takes 210 guest ms in place of 183, and 390 in place of 196 if they all exist.**

## The mode
Every client sent one, so a script stopped running and a key became readable. A new field in `FileTarget` would be refused by the agents of saved clusters,
and the host does not know which agent a cluster has. So "only if new" is bit 16 of the mode. Linux ignores it, and an earlier agent does what it always did.
No recorded input changes its meaning. An export of 207145a's agent was imported, and took a write, an upload and a download.

## Folders
`tar` gave each file the archive's mode and root as its owner. It also followed a container's absolute links to the machine's own files.
A shell check of the path had been tried, and missed `/proc/PID/cwd` and links inside the folder. `chroot` needs a `tar` in the container.

The agent's program now has a second name, `coppice-files`, which unpacks an archive with `Resolve` and `StagedFile`, or resolves a path for a download.
It is a command, not a request to the agent, so a script can see that it is absent and use `tar`, and a slow folder holds up no other request.
Those scripts were in both clients. They are now in the host, behind three kinds of `Task`.

A rewrite costs twice tar's time because each file is staged and renamed, and so is whole. One file of 10 MiB took 144 guest ms in place of 155. Each figure is of one run.

## A late piece
Only the end of a file was held to [the order of inputs](l04-a-late-input-followed-a-later-one.md). So is the first piece of each request to any command's input now.
To check every piece would resend megabytes whenever another client used the cluster.

## Mounted files
Their inode must stay, so no rename helps. The agent takes a write lease, which waits for those who have the file open and holds back new ones, and copies at real-time priority.
In a read-only folder it stages the content in memory; it used to write it as it came. A process that keeps the file open delays the write by a second, and can then see both contents
in successive reads. A power cut during the copy can leave a mixture. Linux offers nothing against either.

**Tests.** `test_true_reports.py: keeps_its_mode`, `test_guest_corners.py: containers_own_links, link_in_its_folder, half_written`, and `test_late_requests.py: end_of_an_upload`.
