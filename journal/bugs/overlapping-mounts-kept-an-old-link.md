# Overlapping mounts kept an old link

With the mounts `./releases` and `./current`, a link to `releases/1`, the cluster still had release 1 after the link was moved.
So it went with a mounted link that left the mount around it.
Each create now follows such links.

- **Found by** a model that tried to break [the fix for other links](a-mount-differed-from-its-folder.md).
- **Cause.** Two mounts of one folder must share their files in the machine, and only `init` worked out which did.
- **Fix.** Packing works it out. A mount whose real path is in another's is packed as a link to that place in the machine, which Docker follows. A link inside another mount gets an entry of its own, below `/srv/linked`.
- **Cost.** The script that unpacks has changed, so entries from a `pack` on run once more.
- **What it left.** [An inner mount that became a link after `init`](an-inner-mount-became-a-link.md).
- **Test.** `tests/test_compose.py: mounts_that_overlap_by_links`.
