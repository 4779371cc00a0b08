# A forward that stopped ended its clients' answers as if they were whole

**A forwarded connection is closed in an orderly way only once the guest has closed it.
Any other end is a reset, also if the forwarding process is killed.**

## How it showed

A client was reading a stream through `forward()` when the `with` block ended, or through either client when that process was killed. It got an ordinary end of file.
A protocol that marks the end of an answer by closing cannot tell that from the whole answer.

## The cause

The relays reset a connection only when they met an error. Python's `Forward` shut its connections down as it stopped, and so does the kernel for a process that has died.

## The fix

The listener has `SO_LINGER` with a time of zero, which its connections inherit, so closing one resets it. A relay clears that once the guest's side has ended.
Python resets unfinished connections as it stops, as the command did already.

## The tests

`tests/test_connections.py`: `resets_a_client_that_has_half_an_answer` and `a_forward_that_is_killed`. The first failed for Python, and the second for both clients.

## What it costs

A client with an idle connection sees a reset, and not an end of file, when its forward stops.

Found by a tester of the first fixes.
