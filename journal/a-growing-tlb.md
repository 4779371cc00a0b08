# A TLB that grows

**Decision:** a machine's TLB starts at 0.55 MB and grows into one huge page, and user mode keeps a front for each of four address spaces, reached through `gs`.
Forks of the Swarm under an operator's commands cost 0.88 of what they did (0.86 to 0.90 in three runs), with the same fingerprints.
Shorter translated code gained nothing that we could measure, so it was dropped.

## Where the time went

We ran `bench-crowd --fork-again --clusters 4 --think 3` with the commands of `rollout.py`, so that the forks are fresh and the code is already translated, as on
a training host. Translated code had 69% of the samples, and about half of those were waiting for one load: 18% of all for the guest's data, 11% for an entry of the TLB, and 3% for a
`CodePage`'s entry. Translating had under 2%, the kernel under 1%, and no 256 bytes of code over 0.5%. So recognising the guest kernel's loops that clear and copy pages could not pay.

In 6.9 billion instructions there were only 12,000 switches of address space, but they took 8.4 million entries out of the front and put 6.9 million back, and a million more
came back by missing. A third of the 1.2 million new mappings displaced another.

**A miss in the front costs about 300 ns, of which the profile shows a third in C++.** We learned that by halving the front: 3.6 million more misses cost 12%. We suppose that the rest is the
mispredicted branch, and the cold code that it leads to.

## What we built

- **Fronts for address spaces.** [We had decided against this](traces-and-doors.md) because switches are rare, and had overlooked how much each one moves.
  Translated code now finds the front through `gs`, which the runner sets at each entry. That also takes 7 bytes off a probe's 44.
  The lists of suspended entries are gone. A mapping that is forgotten is hidden in its own space's front, or in all of them if it is in the upper half.
- **Two sizes.** The back has 8,192 or 32,768 mappings, where it had 16,384, and there are one or four fronts for user mode. A TLB grows between two runs, once its sets have overflowed often.
  So a fork fills in 0.55 MB for each machine where it filled in 0.8, and a busy machine holds 2 MiB. We began with a third size, of 2,048 mappings. A fork outgrew it
  within its first command, which then cost 7 to 8% more (`bench-commands "echo hi"`, two runs of 600 forks).
- **One huge page** holds the largest size. A chain of pointers over 8,192 small pages takes 34 ns a link on this host, and 6 ns in huge pages.
- **Prefetches** overlap the misses of a walk with those of the search that comes before it.

## Measurements

Four rivals ran at once on four cores of a busy EPYC, and changed cores every 100 ms. Each figure is CPU time against the rival named, and the mean of the runs. Differences
under 2% are within the noise.

| | against | runs | ratio |
|---|---|---|---|
| 4, 8 and 16 fronts, through `gs` | before | 1 | 0.95, 0.95, 0.95 |
| a back that grows to 32,768 | those fronts | 4 | 0.97 |
| prefetches | both of those | 3 | 0.99 |
| three sizes, in small pages | before | 4 | 0.92 |
| **the final version, with two sizes** | before | 3 | **0.88** |
| three sizes, the largest in one huge page | before | 4 | 0.90 |
| … with 8,192 slots for reads | before | 4 | 0.93 |
| half the slots of every kind | the growing back | 4 | 1.12 |
| twice the slots of every kind, in huge pages | the same in huge pages, with prefetches | 3 | 0.99 |
| four times the slots for reads, and twice the others | likewise | 3 | 0.97 |
| huge pages for translated code | the growing back | 4 | 0.99 |
| returning to C++ every 262,144 instructions, not 32,768 | the fronts | 1 | 1.01 |
| shorter code (`experiments/tlb/shorter-code.patch`, for 33b758e) | the fronts | 4 | 1.00 |

A Swarm with a crash-looping service cost 0.88 to 0.89 of a core for each guest second, against 0.96 to 0.99 (three runs of its first 10 s, on one thread).

In fresh forks, `docker node ls` costs 7 to 12% less and `docker run` 6 to 8%, but `echo` only 0 to 5% (three runs of 30 forks). A first command mostly waits for memory that it has never touched.

The largest front needs 3 MB a machine for its 3%. We do not know why doubling the slots for reads alone is slower, but it was in each of nine runs.

The patch for shorter code keeps the kernel's `sp` and `s2` in host registers instead of `t0` and `t1`, joins a `lui` or `auipc` with the addition after it, and probes
the stack straight into its register. Probes are 46% of the bytes that run, doors 9% and budget checks 7%, and none of those has a much shorter form.

## Testing it

`tlb_test` checks every size against a plain map. We planted four bugs, in hiding an entry in a parked front, in reusing a front and in a switch, and it caught all four.
