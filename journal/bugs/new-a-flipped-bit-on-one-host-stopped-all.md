# A flipped bit on one host stopped them all

**A host's `etcd-revision` now has a checksum. A file that fails it counts as none, as an empty disk's does, and the host logs that.**
Found by the tester of operations. It came with the fix of [L18](l18-an-old-disk-under-one-member.md).

**How it showed.** One digit of that file grew. Its host refused to start, and left a notice that etcd had lost writes, so the others refused everything too.

**The cause.** Any number in the file was believed.

**The test.** `witness_test.cc: DamageToAHostsFile...`.

**What it costs.** One line, which earlier builds ignore. Their own files have a single line and no checksum, and damage to one stops only its host.
