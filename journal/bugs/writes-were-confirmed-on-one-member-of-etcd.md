# Writes were confirmed on one member of etcd alone

**After one flipped bit, a member's transactions came out otherwise than the others', and hosts believed it. Restarting that member erased the only copy.
Hosts now believe only what a majority tell of. L05 of ee228749's list.**

**Who found it.** A model that tested the tree journal and etcd.

**How it showed.** A bit flipped in the leader's database, in a compared revision or a fence. Six winners were confirmed, and `doctor` passed. After a restart, five or six were `NotFound`.

**The cause.** Raft makes the logs alike, but each member evaluates comparisons against its own database. The audit took a member that lacked a revision for one that did not answer.

**The fix.** `Etcd::Transact` reads one of its writes back from other members, at the revision that it was told. A failure is evaluated again there. `Read` asks a majority at once, and `Watch` follows a majority and passes on what they agree on.
The client leaves a member that dissents. That replaces `ReadAndCompare`, which covered two reads and passed if nobody else answered.
The audit counts a revision that is out of step as a difference. `coppice etcd` compares the fences every 10 s, and so do `doctor` and `up`.

To read a second member at the first one's revision would not do: a member that has missed the last write agrees with all as of its own revision. To check only writes would let the mirror, and so `etcd-revision`, note a write that the majority never made.

**A bug in the first fix.** A model that tested it found that a host which reached one member renewed its lease, and so kept clusters that it could not serve. A renewal now follows a read.
It also found that with five addresses listed and three members, a paused one made each call wait out its timeout. A poll now counts the voters after 100 ms.

**What it costs.** Each transaction waits for one more read, or two in parallel among five members. Reads and watches go to two members of three, or three of five. A host must reach a majority.

**What remains.** A host that is given one address believes that member. Under `coppice up`, the damaged database stays until the next `up`.

**The test.** `test_etcd_majority.py`.
