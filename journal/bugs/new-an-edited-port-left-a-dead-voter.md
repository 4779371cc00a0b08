# A port of etcd that was edited left a dead voter

**`up` now removes a voter whose address is no member's, and tells a lone member its new one. It refuses a change to several ports at once, and says which to put back.**
Found by the tester of operations.

**How it showed.** cli.md lets a user edit `fleet.json`. With one port of three changed, etcd had four voters, one of them dead, so the loss of any member stopped the fleet. With all three changed, `up` hung for minutes.
A lone member with a new port could never be joined by others.

**The cause.** etcd keeps its members' addresses in its log, and nothing compared those with the folder's.

**The fix.** A member that has moved does not resume. It rejoins at its new address, and only then does its old vote go. That also mends a fleet which an earlier build left with a dead voter, the next time that `up` starts a member.
Members that have all moved could not find each other, and those of a copied folder would find the original's.

**The tests.** `test_fleet_folders.py`: `no_dead_voter`, `which_ports` and `can_grow`.

**What it costs.** Two more calls to etcd in an `up` that starts a member.
