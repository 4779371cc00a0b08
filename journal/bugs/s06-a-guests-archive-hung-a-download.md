# A guest's archive hung a download, or filled the client's disk

**Python reads a guest's archive with a reader that only moves forward, and bounds every header.
Neither client expands anything: sparse entries and compression are refused.
Both look at the deadline between small pieces of work.**

## How it showed

A guest replaced its `tar`. An archive of 10 KiB kept `download(deadline=5)` looping for ever. Two others, a sparse one and a gzipped one, each wrote until the disk was full.

## The cause

`tarfile` follows a negative size back to an earlier header, and writes holes as zeros. The command's `TarReader` took gzip, which only container images need.
Neither unpacker knew of the deadline.

## The fix

`archives._entries` uses `tarfile` only to parse one block. Guarding `TarFile` would have left its recursion and its regular expressions over extended headers.
`unpack` is a generator, which the client runs off the loop, 50 ms at a time. `TarReader::Open` takes the formats to allow, and `Unpack` a check of the deadline and Ctrl-C.

## The tests

`tests/test_folders.py`: `test_a_small_archive_takes_little_time_and_room`, with five archives and both clients, and `test_unpacking_ends_at_the_deadline`.

## What it costs

A guest whose `tar` is set to write sparse entries gets an error. An endless archive [was bounded later](a-download-could-fill-the-disk.md).

Found by the review of commit 3105860 that covered security.
