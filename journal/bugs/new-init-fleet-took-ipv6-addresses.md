# `init-fleet` took addresses at which no member of etcd could run

**It refuses an IPv6 address for a member, and makes no folder.**

**How it showed.** Found by a tester, as a lead. With `--hosts [::1]:7000` it succeeded, and `coppice etcd` then refused that address.

**Cause.** Members' certificates name only machines and IPv4 addresses, and nothing checked for another kind.

**Test.** `test_fleet_folders.py: at_which_no_member_could_run`.

**Cost.** None.
