# The translator

The interpreter ran 4.1 billion instructions of boot and shell work in 13 s. Forks are only useful
once commands run in them, and 240 fresh machines all want the same code at the same moment. QEMU
translates that code 240 times. So the question was less how to make good code than how to make it
once.

This is the first version. [Traces and doors](traces-and-doors.md) overturned several of its conclusions.

## Keyed by content

A translation belongs to the SHA-256 of a page of guest code, and a privilege. The page trees already
remember those hashes, so for any page that came from an image or a checkpoint the key is free. Two
things follow.

- **Nothing is ever invalidated.** A page that is written is another page. A machine reaches a
  translation only through an entry in its TLB, and that entry goes when the page is written or
  unmapped, by the same rule as every other entry ([the invisible TLB](the-invisible-tlb.md)).
- **Code cannot be chained across pages**, or know its own address, since the same bytes run at other
  addresses beside other neighbours. Jumps within a page are direct. The rest look in the TLB.

Translated code is never patched, either, which is what lets any number of threads run it without a
lock. We translate about a function at a time, so that most jumps have their targets from the start.

Only each instruction's common case is written out. Faults, devices, odd floating-point values and rare
instructions jump to a stub that has the interpreter run those few instructions. Each block subtracts
its length from a budget, and when that would go below zero the interpreter runs the remainder, so
time is exact to the instruction. The first run gave the interpreter's fingerprint, in 2.0 s for 13.

## Real work is slower, and not for the reason that we guessed

That was 2,000 million instructions a second. `docker node ls` in a fresh fork ran at 330 to 650. We
counted what left the fast path, over 3.1 billion instructions of that and of an idle swarm: 5.3 million
steps through the interpreter, of which 3.9 million were TLB misses, and 0.8 million were control
registers on the way in and out of traps. We had meant to translate those next. They come to a few
per cent at most, so we left them, and gave TLB misses a direct way to refill.

Then we built each of the other ideas, and ran all side by side on an otherwise idle 32-core AMD EPYC
(`experiments/translator/compare`). The figure is the sum, in milliseconds, of the medians of six
commands over 15 fresh forks of the swarm each. There were three runs.

| | run 1 | run 2 | run 3 | code, MiB |
|---|---|---|---|---|
| unchanged | 789 | 693 | 764 | 99 |
| the same binary again | 767 | 736 | 703 | 99 |
| TLB of 2,048 slots instead of 1,024 | 734 | 692 | 679 | 99 |
| TLB of 4,096 | 703 | 699 | 661 | 99 |
| translate after 4 runs instead of 24 | 720 | 733 | 655 | 115 |
| s2 in a host register instead of t1 | 775 | 699 | 718 | 99 |
| s2 and s3 instead of t0 and t1 | 756 | 729 | 713 | 101 |
| the look-up of a jump inline, instead of shared | 726 | 742 | 711 | 111 |
| code on small pages instead of huge ones | 704 | 718 | 704 | 99 |
| no sharing of a TLB look-up by a run of accesses | 836 | 749 | 762 | 111 |
| guest calls as plain jumps, not host calls | 822 | 728 | 786 | 99 |
| the TLB look-up shared, instead of inline | 849 | 796 | 845 | 91 |

The two rows of one binary differ by up to 9%, and little else differs by more. What we took:

- **2,048 slots.** It was ahead of both controls in all three runs. 4,096 was no clearly better, and
  a fresh fork has to initialize five TLBs.
- **Translating sooner.** The sum hides it, but `/bin/true` took 5.5 to 7.3 ms instead of 7.7 to 17.5.
- **No huge pages.** We were sure that 100 MiB of code would thrash the host's instruction TLB, and had
  written the code to collapse a shared mapping into huge pages. Without it nothing got slower, so it
  is gone. (We saw the collapse take effect on our own host, but did not check on that one.)

Smaller code by calling a shared look-up was the one clear loss. The three choices that we had made
on faith (grouped accesses, host calls, an inline look-up) each seem to be worth 5 to 15%.

The lesson is that this work is bound by the host's memory, and not by the quality of the code. A Go
program starts by running megabytes of code once, on pages that it must first copy.
