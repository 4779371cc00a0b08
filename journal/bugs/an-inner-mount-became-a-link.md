# An inner mount became a link

**With the mounts `.` and `./data`, the machine lacked `data`'s files once that was moved to another disk and replaced by a link.
Only `init --force` mended it.
The outer entry now names the mounts inside it, and each create follows them.**

**Found by** the developer of [the fix for overlapping mounts](overlapping-mounts-kept-an-old-link.md).

**Cause.** An inner mount that was no link at `init` had no entry, so packing did not know of it, and sent the link as it was.

**Fix.** `init` lists such mounts in the outer entry's `follow`. Where a link takes one out of the outer mount, its files are packed in the link's place. If the link is a folder further up, only the mounted path is sent.
One that leads into another mount becomes a link to its place there, and relative links that stay inside all the way are left as they are. At first only the first link's text was looked at, which a model that tested the fix broke with a chain.

An entry for every inner mount was rejected. It costs a cut each, and its link would dangle whenever the folder is absent, which Docker refuses where it would have made the folder.

**Cost.** A new key of `files`. Through the outer mount, a container sees those files where Docker would show it a dangling link. Projects need one more `init --force`.

**Test.** `test_compose.py`: `may_become_a_link` and `wherever_they_have_gone`.
