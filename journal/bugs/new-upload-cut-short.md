# A file whose name is not UTF-8 cut an upload short, in silence

**A message of an upload that cannot be parsed now refuses the request, and names the file.**
`coppice create` of a folder with the files `a`, `caf\xe9` and `z` had succeeded, with only `a` in the guest.
No format or protocol changes.

## How it showed

The command exited with 0. Every file that sorts after the odd name was missing from the cluster.

## The cause

A chunk's path is a protobuf `string`. The command line sent it as it was, and the host failed to parse it. gRPC reports that just as it does
the end of the stream, so the host took what it had for the whole folder.

## The fix

`FolderStream` in [create.cc](../../src/host/api/create.cc) tells the two apart, since a failed parse leaves what it had read in the message.
Bytes that are not protobuf from their very first would still pass for the end. No client that uses protobuf sends those.

`cp` and `exec` used to answer such a name with protobuf's own complaint and "Unable to parse request", and Python's `create` with "Exception iterating requests".
They, and Python's other calls that take a path or a command, now refuse it before they send anything, and name it. `test_a_name_that_is_not_utf8_is_refused_in_plain_words` shows that.

## The test

`test_a_folder_is_not_cut_short_at_a_name_that_is_not_utf8` in [test_transfer_limits.py](../../tests/test_transfer_limits.py), which fails on 3105860.

## What it costs

Such a folder is refused. To give a guest such a name, put the file in an archive, or make it in a set-up command.

Found by a developer or a tester of the first fixes; which of them was not recorded.
