# An endless chunk header takes memory without bound

**The web server buffers at most 16 KiB of a request.** One request made `coppice web`, or a host's daemon, grow by all the 512 MiB that it sent.

- **Cause.** Beast limits a request's header and body, but collects a chunk's header in the connection's buffer, which had no limit.
- **Fix.** The buffer has one, so the read fails and the connection is closed.
- **Test.** `test_an_endless_chunk_header_is_cut_off` in [test_strangers.py](../../tests/test_strangers.py), which fails on 3105860.
- **Cost.** None: a header of over 8 KiB was refused already.

Found by the review of commit 3105860 that covered security.
