# Clusters of amd64 machines

**The architecture is one more field of a cluster's configuration, the guest's programs are built twice from one source, and a lineage stays on hosts with its root's signature.**
RISC-V's agent, init and cache keys did not change by a byte. Debian booted to the agent at the first try, in 2.2 billion instructions, where RISC-V takes 2.3.
The release still refuses amd64, since no digest has been compared between Intel and AMD, and what a release stores must open for ever.

[The manual](../docs/amd64.md) says what users get. Options marked *not built* were only reasoned about.

## Keeping RISC-V's bytes

An image's name is a hash of the agent, init and the script that configures packages. A change there boots every environment again, which takes
minutes for each user. Our first version moved `rdtime` into a function that returned the count, and the clock's rate into another. The compiler
then allocated registers differently, and both programs changed. With a function that fills in a reference, and the rate read in place, their hashes are
as before. The script names the architecture by a placeholder, which gives RISC-V's old text. In the cluster's configuration riscv64 is zero, which protobuf leaves out.

## Which hosts may run a lineage

The interpreter has the host compute vector and x87 results, and a translator has it compute nearly all. If two hosts differ in one flag, siblings
on them part, and a failover's replay ends in `DataLoss`.

| option | |
|---|---|
| A digest pinned in the source, which each host must reproduce (*not built*) | It is the goal. But we had only AMD processors. If Intel's gave another digest, every Intel host would refuse amd64, though it agrees with its own kind. |
| Keep a lineage to its vendor (*not built*) | It trusts every model of a vendor, and a faulty part, without looking. |
| **A signature: the vendor, and the digest of a check program.** A root takes its first host's. | Chosen. It needs no pin, and it separates hosts of one vendor that disagree. A host also refuses amd64 if it misses five answers that standards fix, or if its translator and interpreter differ. |

Once both vendors give one digest, a comparison can ignore the vendor, and stored signatures stay valid. So the check program must never change after a release has offered amd64.

The rule is one function, `tree::CanRun`. Placement and failover filter by it, the journal refuses a record that breaks it, and a replay checks it, which
covers a host that comes back on another processor. That host hands its clusters over without loading them.

## What AMD's processor does

We ran all cases of `x86_host_agreement_test` on an AMD EPYC, 240 for each form. That test had only run on Intel. It differed from the interpreter in five ways.
The interpreter decides each in software, so none can reach a guest unless a translator runs the instruction as it stands.

| case | AMD | Intel, and our machine |
|---|---|---|
| A branch with a 0x66 prefix | We left it out, since it crashed the test. AMD's manual cuts the target to 16 bits. | The prefix is ignored. |
| An x87 store that an unmasked exception cancels | Faults on a bad address. | Touches no memory. |
| 16-bit `movsxd` | Reads four bytes. | Two. |
| `0f 0d` with a register | #UD | Nothing. |
| `pause` with REX.B | Exchanges `rax` and `r8`. | Nothing. |

That test cannot see a difference in what the interpreter borrows, since it borrows from the processor that it is compared with. So `x86-digests` hashes 500 random cases
of every form by mnemonic. Its output on AMD, [now the pins](../tests/amd64_pins/README.md), waited to be compared with Intel's. The signature there was `AuthenticAMD/8a93adef508b`.
With the host's undefined results scrambled, all 1,182 digests were the same.

## What ran

All once each, on an AMD EPYC with up to twice as much work as cores. These two are from before any instruction had a stall.

| | interpreter | translator |
|---|---|---|
| Building the Swarm's image | 440 s | 48 s |
| Booting and setting up its five machines | 1,200 s | 200 s |

The two gave the same disk and the same checkpoint, byte for byte. stress-ng's 28 stressors, PostgreSQL, Redis, OpenJDK, Node, Helm and NumPy, both Debian's and its
wheel, gave the right answers, and one digest in two forks and a replay.

From an empty cache, downloading, building and booting `minimal` took 73 s on three cores.

We ran part of the other suite on amd64: `guest_test`, three of `linux_test`'s four cases, the files on commands, forking, failover, hostile neighbours and the Swarm,
exactness, and two of the judged tasks. Moves, isolation, most of the past, and Kubernetes have not run on it. That found two faults, neither of them in the machine.

- The judge watches the dynamic loader at `/lib/ld-*`, and amd64 has it in `/lib64`. No task could start.
- Tests made system calls from Perl by RISC-V's numbers. The test that the guests' clocks agree *passed* on amd64, since `clock_gettime`'s number is `setreuid` there, and
  every clock read zero. Only the test that this check can fail gave it away.

We also timed 28 hostile loops, in host seconds for each guest second, where RISC-V's bound is about 25. Before they had stalls, code that rewrites its next instruction took 830,
`xsave` 180, `maskmovdqu` 150, an overlapping `rep movsb` 145, and a locked add across pages 90.

## A program for another architecture

Linux answers `ENOEXEC`, and `execvp` then hands the file to a shell, which complains of its syntax.

| option | |
|---|---|
| Have the agent look at the file (*not built*) | It sees only a command's first program, and that is usually `sh`. It would also change RISC-V's agent. |
| **Rules in `binfmt_misc` that run a small program** | Chosen. It works in scripts and containers too. It costs one more module at boot, and `execve` now succeeds where it failed. |

riscv64 guests have no such rules, since that would change their image.

## Smaller choices

- An amd64 machine keeps its kernel as it lies in memory. For a spare, `ImageOf` wraps those pages in an ELF header of one segment, and copies none.
- The cache's keys do not name the machine's definition, which changed twice after the first environments were booted. Those still load, but a fresh boot would differ. The release that
  offers amd64 must therefore change its keys.
- The guest's clock is set from the TSC, whose rate init reads from CPUID.
- Tests choose amd64 by `$COPPICE_ARCH`, which both clients read. An option of pytest would have missed the command line, the examples and the benchmarks.
