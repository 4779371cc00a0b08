# Running where labs have machines

The package did not start on RHEL 9 or Ubuntu 22.04, and nothing started a fleet inside a batch job.
Now the package's libraries are edited to ask for nothing after glibc 2.34, and `coppice job` carries
protected clusters from one Slurm job to the next in an ordinary backup.

## glibc

Our programs needed only 2.34. Six of Debian's files needed more, for four symbols: `arc4random`, `arc4random_buf`, `_dl_find_object` and `hypot`.

| option | outcome |
|---|---|
| GCC's libraries from conda-forge, and libarchive built again | It worked in a trial. But Python, expat and libcrypt need the same, packaging would need conda, and the package would run libraries that no test runs. |
| Bundle glibc and its loader | Not tried. Programs find each other through `/proc/self/exe`, and a site's name services need the site's glibc. |
| Remove those symbols' versions, and supply three functions | Chosen. It is 50 lines of C, and packaging fails if a fifth symbol appears. |

Clearing a symbol's version is not enough, since the loader checks the file's list of versions by itself. That entry is renamed in place.

## The job

Real Slurm showed three things that a mock would not have:

- `srun` by itself sets no `SLURM_MEM_PER_NODE` in 22.05, so each host planned on half of the machine. The job now asks `scontrol`.
- The second job's save was refused as "another fleet's backup", once its trainer had replaced every winner that it had been given. That was a bug in `backup` for any restored fleet. A fleet that has finished restoring the folder now counts as the folder's own.
- `scancel` signals etcd and the hosts as well as the trainer. Rather than hide them from Slurm, each task starts whatever has ended again, and the last save goes through the fleet's ordinary recovery.

Not tested: several real nodes, a network file system, and Slurm's cgroup plugins. Nested limits are tested only against made-up `/sys` trees.

A later review found that the job signalled only its direct child. A trainer that a script had started never ran its handler, and outlived the job.
The command now has a session of its own. We did not walk its descendants, because under `scancel` the script dies first, and the trainer is then nobody's descendant.

## The image and the chart

The image is the package with the build machine's C library and BusyBox. A Dockerfile would be more usual, but its base image could not be tested without a registry.

etcd must be founded exactly once, and a chart has no safe place for that:

| option | why not |
|---|---|
| An init container that founds an empty volume | A member that had lost its disk would found again. |
| A value such as `found=true` | It stays set until someone remembers it. |
| Hooks that make the volumes and found them | Helm by default deletes a hook's earlier resource, so installing again would delete etcd's volumes. |
| The operator runs `--found` in each waiting pod | Chosen. A waiting member notices by itself, and all six pods were ready 15 s later. |

We tried it by hand on the bundled Kubernetes, with the `restricted` pod security standard, an image of an earlier build and no booted environment. `doctor` found no problem.
A member's and a host's pod were replaced, and a user's record outlasted `helm uninstall` and a new install. No guest ran in those pods.

## Thirty seconds of notice

The goal is that a host's clusters wait at most 2 s when it is told to stop. **The one measurement misses it.**

    bench/lost_hosts.py --hosts 3 --threads 1 --memory 3GiB --faults stop stop --seconds 25 --between 5 --forks-a-second 0

Each host had one core and two busy Swarms, on the testing build. Of the four Swarms that moved, the longest wait of an `echo` was 3.9 s at the median and 7.3 s at worst. The last left after 27 s.
The hosts were too small for a fair figure, since other commands had a p99 of 8.7 s before any fault. They were ordinary hosts, which hand over as ephemeral ones do. It should be run again with eight cores a host.
