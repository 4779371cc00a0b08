# A mount differed from its folder

E04 of ee228749's list. A mount stayed empty if its folder was made after `init`, kept a link's old target, and lacked `.git`.
`pack` gave all files one time, so `make` kept old products, and it changed the mode of `/tmp`.

- **Found by** a model that tested users' own projects.
- **Cause.** `init` resolved paths once. `tar --mtime` flattened times, and `cp -aT` overwrote folders' modes.
- **Fix.** An entry names the path as the project does, with `as = "mount"`, and each create resolves it. Times are replaced by their rank: real ones would make each `touch` rerun the set-up. Unpacking leaves existing folders alone.
- **Cost.** A mounted `.git` is copied, and a commit reruns the entries from there on. Two checkouts whose files were written in different orders give different clusters.
- **What remained.** [A link by which two mounts overlap](overlapping-mounts-kept-an-old-link.md) was still resolved at `init`.
- **Tests.** `test_the_cluster_has_what_compose_resolves` and `test_packed_files_keep_their_order_in_time_and_spare_the_machines_folders`.
