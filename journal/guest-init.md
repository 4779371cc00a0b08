# systemd, behind a small init of our own

**The problem.** Users train agents to operate real systems, so `systemctl` and `journalctl` must
work. But each instruction that an idle guest runs, and each page that it touches, is paid for 300
times on a host with 60 live clusters.

**The init system.** The kernel and our init take 0.52 billion instructions; with systemd, the agent
answers at 2.3 billion. So an init that only started the agent would boot four times faster. But an
environment boots once and is forked from then on, so boot is the cheap place to pay, and we kept
systemd. What matters is the idle cost, and systemd with its timers off has almost none. We left out
udev, initramfs-tools and any network service: the board never changes, and 200 lines do their work.

**Tuning.** A 4 GiB machine of the base image, 70 s after boot. These are counts, the same on any host.

| | boot, M instructions | memory held, MiB | idle, instructions a second | `/bin/true`, instructions |
|---|---|---|---|---|
| Debian's kernel defaults | 3,665 | 254 | 82,000 | 1,058,000 |
| **ours** | 2,321 | 177 | 31,000 | 996,000 |
| ours, but zeroing each allocation | 2,355 | 183 | 31,000 | 1,024,000 |
| ours, but default compaction and statistics timers | 2,314 | 176 | 73,000 | 999,000 |
| ours, and no memory cgroups | 2,271 | 176 | 21,000 | 910,000 |
| ours, and no pressure accounting | 2,314 | 178 | 17,000 | 986,000 |

Most of the memory saved is a 64 MiB bounce buffer that virtio never uses. We did not take the last
two rows: containers need their memory limits, an operator expects `/proc/pressure`, and idle Docker
and etcd run 3 million instructions a second, beside which the saving is nothing.

Huge pages made no difference to the base image, and we nearly left them on. With Go programs they
do: five `docker run`s wrote 33,182 pages with them and 24,256 without.

**Free-page reporting.** The balloon driver reports only free blocks of 2 MiB. We made 20,000 small
files in memory, deleted nine in ten at random, and waited:

| smallest block reported | 2 MiB | 128 KiB | 32 KiB | **16 KiB** | 8 KiB | 4 KiB |
|---|---|---|---|---|---|---|
| memory held, MiB | 438 | 365 | 275 | 248 | 231 | 223 |

That argues for single pages. But a reported page that the guest soon reuses must be allocated again,
and under Docker single pages lost: five `docker run`s wrote 26,933 pages against 24,256, and the
machine held 460 MiB against 457. We chose 16 KiB.

**The clock.** There is no RTC. Init reads the `time` register, which all members share, adds a fixed
epoch and sets CLOCK_REALTIME, again if the call took over 20 µs. Bracketed from outside, the guest's
clock is within 26 µs of that sum after boot, 1,000 s later, and after a reboot; most of that is the
bracket's width. Our first check had only one mark, and reported 501 µs just after boot: it could
not tell a wrong clock from a delay between the reading and the mark.
