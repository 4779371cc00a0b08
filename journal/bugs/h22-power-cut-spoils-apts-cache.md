# A power cut in the first `create` spoils apt's cache for good

**Each download lies between the making of a durable mark and a sync. A mark that is found means that what was written after it is discarded.**

## How it showed

After a power cut soon after the packages were downloaded, every `create` failed with `Debian trixie has no package "dbus"`.

## Cause

apt syncs nothing. `InRelease` had reached the disk and `Packages` was empty, so `apt-get update` thought that all was current. The builder synced only at the end of a build.

## Fix

[`Apt`](../../guest/image/apt.cc) writes the mark before each run that downloads, and removes it after a sync of the file system. `Open` discards the lists, and the packages that changed since
a mark that it finds. Older packages stay, since another build may be reading them.

## Test

`test_what_apt_wrote_and_never_synced_is_discarded` in [test_image_builder.py](../../tests/test_image_builder.py), which fails on 3105860. It kills the builder instead of cutting the power.

## Cost

Three or four more syncs in an image's first build. A cache that an earlier build spoiled has no mark: delete its `apt/`.

Found by the review of commit 3105860 that covered power cuts.
