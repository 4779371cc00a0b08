# Unpack on the host, configure inside our own machine

**The problem.** A Debian root is not only files. Each package has scripts, which are riscv64 programs
or call them, and which expect to be root. The usual way to run them on x86 is qemu-user through
binfmt, which needs privileges that a researcher's laptop or a CI container may not give. And the
first `make demo` waits for all of it.

**Options.**

1. *qemu-user and binfmt.* Ruled out by the privileges, so we did not time it.
2. *Hand the `.deb` files to dpkg inside our machine.* The simplest, and exactly Debian's own way.
   But decompressing is most of the work. Extracting only the six packages of Docker and etcd
   (58 MiB) took the guest 20 billion instructions, which is 50 s at the 400 million a second that
   our interpreter then ran. The Swarm's image has 156 packages, and the kernel besides.
3. *Unpack on the host, write dpkg's database ourselves, and run only the scripts in the machine.*
   We chose this. The host unpacks all 156 and the kernel, and writes the disk, in 6 s.

The price of the third is that we imitate `dpkg --unpack` (about 80 lines: status, file lists,
configuration files, triggers), and that `preinst` scripts run after their files have arrived and not
before. A package that diverts another's file at that point would lose, so we refuse two owners of
one path. To see whether the imitation holds we built an image of 201 packages with PostgreSQL, nginx,
Redis, OpenSSH, sudo, vim, git, cron, rsyslog and man-db. It booted with no failed unit, the
databases answered, and `dpkg --audit` and `dpkg --verify` found nothing outside `/usr/share`, where
we leave out the manuals.

**No tree on the host.** We meant to unpack into a folder and call `mke2fs -d`. Without root, that
loses owners and setgid bits, and needs fakeroot or a second pass. Keeping the files in a map and
writing them with libext2fs was about as much code, and left nothing that depends on the host. Since
the machine is deterministic too, the whole image is: two builds of the Swarm's, one as root and one
as `nobody`, in separate caches, had the same SHA-256. The map costs memory: the builder peaks at 1 GiB.

**Times**, from an empty cache, on a busy shared host, one run each:

| | base (104 packages) | Swarm (156) |
|---|---|---|
| on the interpreter | 60 s | 165 s, of which 76 compile Python's library |
| with the translator | 24 s | 40 s, of which 13 download and 21 configure |

**Layers**, so that the Swarm would start from the configured base, would now save the base's 7 s of
configuring, and would need file triggers to be imitated as well. We left them out. We did split the
cache another way: the agent and init live in the initramfs, so a change to either reuses the disk.

**A wrong guess.** We thought that uncompressing the boot modules was enough. But on RISC-V they are
mostly symbol tables (ext4 is 7 MB), and the kernel hashes all of it to check the signature, which
cost about 2.5 billion instructions: as much as the whole boot does now. We strip those twelve. The
modules on the disk stay as Debian ships them.
