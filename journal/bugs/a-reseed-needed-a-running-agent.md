# A reseed needed a running agent

**The rest of W04 of ee228749's list. While the agent was dead or frozen, siblings that had been forked with `reseed=True` drew the same bytes.
From machine version 5 a generation id tells the kernel itself.**

**Found by** the developer of [the first fix](a-reseed-waited-for-the-agent.md).

**How it showed.** A process that killed the agent, and read /dev/urandom 40 ms later, got one key in three siblings that were reseeded in between.

**The cause.** Only the agent rekeyed the kernel's generator.

**The fix.** Debian's kernels have the `vmgenid` driver built in, so the image is unchanged. [The device](../../src/machine/devices/generation_id.h) is sixteen bytes that follow from the machine's seed, and one word of state.
The device tree gives it an interrupt. ACPI needs an event device in between. Linux 6.12 asks for the interrupt before it sets the pointer that its handler follows, so the line stays low until init has loaded the disk's driver.

The agent is still told. Under ACPI a kernel thread does the rekeying, and only the agent's message is sure to come before a fork's first command.

**What it costs.** A reseeded fork takes one more interrupt in each machine, and its kernel logs one line. Other forks are untouched.

**What remains.** A shell that drew without pause shared no draw after the cut, in six forks of six on each architecture. On amd64 that rests on the scheduler, so a real-time process could keep that thread waiting. Clusters of versions 2 to 4 keep the whole gap.

**The tests.** `test_across_boots.py: takes_effect`, on both architectures. The pin is `board/generation-id`.
