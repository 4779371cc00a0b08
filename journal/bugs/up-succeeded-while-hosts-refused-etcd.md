# `up` succeeded while hosts refused etcd

**While running hosts refused an etcd that had lost writes, `up` exited with 0, and `doctor` advised starting etcd.
Both now say that writes are lost, and what to do.**

**Who found it.** A model that tested the operator's tools.

**The cause.** `up` asked a host only whether it answered, and a host reported a refused etcd as one that it could not reach.

**The fix.** Hosts report `etcd_lost_writes`. `up` gives a host 10 s to use etcd, since its verdict on the last disks may be stale, and then fails if it refuses. `doctor` also reads the notices that hosts leave in etcd, so it can tell with no host running.

**What it costs.** `up` waits until a running host has found etcd again.

**The test.** `test_operator_mistakes.py: up_fails_while`.
