# A stuck mirror went unnoticed

**Fixed. It came with, or was missed by, the first fix of [H05](h05-hung-disk-and-journal-threads.md), whose entry has the details and the cost.**

- **How it showed.** The test that stops the mirror's thread hung once.
- **The cause.** The mirror was judged only once a call had waited for it, but one that stops while it polls gRPC's sockets lets no call arrive.
- **The fix.** The writer and the mirror wake every second or so, and have hung if they stop doing that.
- **The test.** `watchdog_test.cc: FindsAThreadThatStopsWaking` and `test_hangs.py: journal_is_stuck`.

Found by the project's own tests.
