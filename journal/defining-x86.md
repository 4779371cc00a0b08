# Defining x86-64 with an interpreter

Integer instructions are computed in C++, and vector and x87 ones by stubs that the host runs, with every open result defined in software.
It agreed with an Intel processor on 58 million random cases of 6,462 forms, and booted Debian's kernel at the first try, at about 80 million instructions a second.
It has never run on AMD. [The page](../src/machine/x86/cpu/README.md) has the definitions.

## The problem

A sibling may run on a host of the other vendor. So the interpreter must give one answer where the
manuals give none, for 874 unprivileged mnemonics, and no guest instruction may fault the host. It
must also be quick enough for the tests to boot Linux. The options that lost, below, were weighed and not built.

## Vectors

| option | |
|---|---|
| All in software | The only one that is surely the same on every host. It needs floating point of four widths with x86's NaNs and flags, and Debian has no SoftFloat. |
| Stubs generated at run time | The confined engine may map no new executable memory. |
| Intrinsics | They need `-mavx2`, which can leak into inline functions that the rest of the program shares. An immediate needs 256 instances of a template. The compiler may swap the operands of a sum, which changes its NaN. |
| **Stubs assembled with the program** | A row is a mnemonic and a shape. `.rept 256` covers an immediate. |

Legacy SSE is the VEX stub with the upper half kept. MMX is its low half, but for the packs, horizontal
sums, high unpacks, shuffles and conversions, which have rows of their own. So the host's MMX unit is never used. The library
compiles in 30 CPU seconds, and a disassembly shows AVX only in the stubs and their caller.

The host runs with every exception masked, and #XM is worked out from the flags. One case does not follow from
them: an unmasked underflow is raised by an exact tiny result too. Flush-to-zero makes the host report those,
except in `vcvtps2ph`, which ignores it.

The x87 is simpler still: `frstor`, the instruction, `fnsave`. Stack faults and unmasked exceptions
come for nothing, since neither of those waits. It costs about 0.5 µs an instruction, which a translator will have to better.
The transcendentals take 0.6 to 3.8 µs at the median in MPFR, and took 30 µs at the worst.

## The decode cache

Watching code pages for stores would have put the cache into the MMU, where two earlier bugs let a guest see a
cache. Instead a block of up to 48 bytes is compared with the code at every use, in three SSE2
comparisons. Nothing is invalidated, and all the machines that a thread runs share the cache.

A boot of 938 million instructions took 10.2 to 11.9 CPU seconds in five runs, on a machine with four times more work
than cores. The run loop was 29% of that, a fifth of it waiting for the block's cache line. Virtual calls
into the TLB were 12%, and Zydis 7%. Large programs are slower: 45 million a second for a mix of OpenSSL, NumPy and Node, and 35
for Java. We left it there, since speed is the translator's job.

## What the comparison found

The test asks Zydis for every opcode under every mandatory prefix, so nobody wrote a list of forms.

| found | |
|---|---|
| A bug in Zydis 4.0 | After 0x67 and REX.B, a SIB byte with no base decodes as `[r13d]`, with no displacement. |
| Legacy `cmpps` | It has 3 bits of predicate, and its VEX stub has 5. |
| `vcvtps2ph` to memory | It changed MXCSR before its store faulted. |
| 16-bit `movsxd` | Zydis says that it reads four bytes. Intel's reads two. It showed only at the edge of a page. |
| `rep`, by the test that breaks runs | One that took several cycles let the rest of its block run past the limit. It now ends the block. |

It also showed open results that we had not listed: the inexact flag beside an unmasked overflow, C1 after `fcomi`
and `fcmov`, the upper halves after an empty 32-bit `rep`, and which operand of `cmps` faults first. The rarest
took 12,000 cases a form: `fyl2x` with an exact result of 2^16384 overflows here, and the processor's
approximation falls just short.

We planted twelve bugs, and the tests caught ten. One of the others changed nothing, since VAES has no row to
reach. The last, the tiny half above, now has a test.

## Real programs

These ran once, in clones of a booted machine, with 16 billion instructions in all.

- The same output as on the host: OpenSSL (AES, GCM, ChaCha20, Poly1305, five hashes, RSA and P-256), zstd, xz,
  Perl, SQLite, NumPy (with `long double`, and under a timer's signals), Node and Java.
- etcd stored a key. GDB set a breakpoint, stepped, and wrote a ymm register.
- 29 of `stress-ng --verify`'s stressors passed, random opcodes among them.

## AMD

With no AMD processor to try, we could not tell a corner that its manual defines from one that its silicon
gets otherwise. So on any vendor but Intel the test compares only ordinary cases. The first job on such a host is to
lift that skip, and to move into software whatever differs. The likeliest are the x87's C1 and unmasked results, and the
flags of FMA and F16C.
