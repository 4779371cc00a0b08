# The late end of a streamed file undid a later write

**The piece that ends a file is now held to [the order of inputs](l04-a-late-input-followed-a-later-one.md), as a write in one call is.**

**How it showed.** A write of 16 MiB or more is streamed. Its last request was held up in the network, and its client gave up. Another client wrote the same file.
The old request then arrived, and replaced it. Found by a developer, by reading.

**Cause.** No part of a stream was held to that order, since its bytes have offsets. But a file takes its place only when its input ends.

**Fix.** `WriteInput` in `streams.cc`.

**Test.** `test_late_requests.py: end_of_an_upload`. It fails without the fix.

**Cost.** That request is sent again if another client has given the cluster a command or a fault meanwhile. Input to a command, which includes the upload of a folder, [came later](a-rewritten-file-lost-its-mode.md#a-late-piece).
