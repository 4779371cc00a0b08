# `coppice up` waited for a member of etcd that hung

**Fixed. It came with, or was missed by, the first fix of [H11](h11-learners-evict-each-other.md), whose entry has the details and the cost.**

- **How it showed.** With one member of three paused or hung, `up` failed after 60 s and started no host.
- **The cause.** It waited for every member to serve.
- **The fix.** It leaves alone a member that it found running, if that is paused or has its vote.
- **The test.** `test_etcd_joining.py: up_starts_a_host_while`.

Found by a developer or a tester of the first fixes; which of them was not recorded.
