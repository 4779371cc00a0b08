# A machine that crashed soon after its first boot lost its names

**Fixed. The first boot now syncs the files that name a machine and its peers.**

- **How it showed.** A machine of a new `minimal` cluster that was rebooted in its first ten guest seconds came back as `localhost`, and could resolve no peer's name. 3105860 does the same.
- **The cause.** The first boot wrote `/etc/hosts` and `/etc/hostname`, and synced neither. The crash left both empty, and the next boot took that for the user's choice.
- **The fix.** The guest's init syncs after it has written them. Clusters that exist keep their init, but their files reached the disk after ten guest seconds.
- **The test.** `test_injected_faults.py: keeps_its_names`, which fails without the fix.
- **The cost.** The init is part of every environment, so each is booted once more after an upgrade, and new clusters have other digests than 3105860's.

Found by a developer or a tester of the first fixes; which of them was not recorded.
