# A request id that was used again imported the wrong export

**A create records a second digest of its folder, which covers every byte of every file.
A request under the same id with other contents is refused.
The first digest keeps its meaning, for hosts of earlier releases.**

## How it showed
An export was imported, its disk was edited, and it was imported again under the same id. That succeeded, and gave the first cluster.

## The cause
The folder's digest covered only the names and sizes of files over 1 MiB.

## The fix
`ContentsDigest` sums a hash of each block of 4 KiB that is not all zeros, with its file and offset. So it does not depend on how a client cuts the files into chunks, or on holes.
It also covers whether a file can be run, and tells an empty file from an empty folder.

## The test
`test_folders_that_differ_only_inside_a_large_file_are_told_apart` in `tests/test_request_ids.py`, and `ContentsDigest` in `request_ids_test`.

## What it costs
An upload is hashed once more, a chunk at a time on the daemon's loop. The record of a create has one more field. A create that an earlier release recorded is still told apart only by the first digest.

Found by the review of commit 3105860 that covered what the documents already admitted.
