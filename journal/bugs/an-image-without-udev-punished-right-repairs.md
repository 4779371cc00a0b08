# An image without udev punished right repairs

**Images had no udev and none of Debian's sysctls, and masked units that we took for useless. So settings that are right on Debian did nothing, or stalled the boot. Images now have those parts, and mask only what this board cannot use.**

## How it showed

| what root did | what happened | the cause |
|---|---|---|
| Named a block device in `/etc/fstab` | The boot waited 90 s, and ended in maintenance. | Without udev, systemd sees no device. |
| Configured a link with networkd | The link stayed pending. | The same. |
| Made 262,144 maps, or pinged as a user | Refused. | `linux-sysctl-defaults` is only a recommendation. |
| Ran bpftrace | "Tracepoint not found." | tracefs was masked. |

Reading the list of masks found more of the kind. Options for `/` in `/etc/fstab`, a line there for `/tmp`, and all of `/etc/binfmt.d` were ignored in silence.
Without tzdata, every zone was UTC. The drivers for iSCSI and NVMe over TCP had been left out with those for hardware.

## The fix
[configure.sh](../../guest/image/configure.sh) masks two units where it masked sixteen. `tmp.mount` is masked in `/usr/local/lib`, which fstab overrides.
Taking away only its start at boot would not do, since `basic.target` and every service with `PrivateTmp` ask for it.

Two things had to follow. `systemd-binfmt` replaces all rules, so ours for foreign programs are now in `/run/binfmt.d` too.
And Debian's `fs.protected_fifos` refuses even root an `O_CREAT` of another user's pipe in `/tmp`, so the agent gives that flag only for a new file.

`rp_filter` is now 2, the loose check. It drops only packets whose sender has no route at all, and `swarm` and `kubernetes` boot and pass their checks with it.

## What it costs
These are counts from `run-guest`, for the base image with 4 GiB.

| | riscv64 before | after | amd64 before | after |
|---|---|---|---|---|
| Until the agent answers, M instructions | 2,402 | 3,383 | 2,226 | 3,199 |
| 300 idle seconds, M instructions | 12.2 | 12.7 | 9.0 | 9.7 |
| Memory held, MiB | 192 | 204 | 180 | 193 |
| `true` in a fresh fork, M instructions | 1.52 | 1.56 | 1.38 | 1.37 |
| Pages that it writes | 389 | 392 | 400 | 442 |

systemd calls the boot done while udev still has 240 to 740 M instructions to run, which every fork of a new cluster would have repeated. So an environment's boot now waits for udev.

A container costs more to start, since udev handles its two links. Six runs of `docker run --rm busybox true` on a riscv64 `swarm` kept the machine busy for 3.6 s in place of 3.0.
The new mounts are no part of that. A rule that spares Docker's links their sysctls and device units gave 3.3 s. We left it out, since it would guess by a link's name, and differ from Debian.

## The tests
[stock_debian_test.cc](../../guest/tests/stock_debian_test.cc).
