# A closed terminal ended hosts and members

**`coppice etcd` and `coppice host` died at SIGHUP, with no word in their logs and no hand-over (H17). They now ignore it.**

**Found by** a tester of durability (a model). It may be why [a member once ended without a word](new-a-member-ended-without-a-word.md), but that is not shown.

**Cause.** Both left SIGHUP at its default.

**Fix.** Both ignore it. To treat it as SIGTERM would have been no better: a closed ssh session or a rotation of logs is no request to stop, and a member that has gone unnoticed keeps the fleet down after the next power cut.

**Tests.** `test_leaving.py -k outlives_its_terminal`.
