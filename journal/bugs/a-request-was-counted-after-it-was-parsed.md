# A request was counted after it was parsed

**A request of 20 MiB with ten million targets took some 30 times its size before it was refused.
Its fields are now counted on the wire. The last part of S05 of ee228749's list.**

**Found by** a model that tested the guards.

**Cause.** gRPC parses a request before its handler sees it, and an empty target of two bytes becomes an object.

**Fix.** Every call that a client can make takes a `CountedRequest`, which is parsed only if it has at most 2,097,152 fields at any depth. So arguments, labels and unknown fields count too.

**Cost.** One more pass over a request of over 2 MiB, which skips its data.

**Test.** `test_request_limits.py`: `millions_of_fields`.
