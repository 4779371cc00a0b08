# Fuzzing the machine

The translator had just gained traces, links between pages and windows on the stack, and the TLB had
learned to keep entries across a change of address space. Each remembers something, and a guest must
never be able to tell. We wanted a fuzzer that would notice if it could.

## Statements, not bytes

Random bytes as code mostly trap, and nothing runs often enough to be translated, so we did not try
them. An input is a list of statements instead, three bytes each: a call through another view of
memory, a flip of a page table entry, a disk read over the running code. They fill routines that run
round and round, in 41 pages, and each program has two favourite views and three favourite pages, so
that its statements meet. A trap handler steps over what faults, and folds every cause and address
into a register, so that a difference cannot fade before it is compared.

For paging, the interpreter is no referee, since it shares the TLB. Dropping a machine's caches at
every instruction would build a whole board each time, so the referee only empties its TLB.

## Coverage was the wrong guide

After twenty minutes under libFuzzer, the corpora reached every line of the MMU and the TLB, and all
but three of the translator's 1,164. We took that for strength. Then we planted bugs, and counted how
many inputs it took to find each, in two ways: the corpus that libFuzzer had chosen, and inputs that
were simply random.

| planted bug | libFuzzer's corpus | random |
|---|---|---|
| A door does not check whose page it leads to | 9 | 3 |
| A table that two address spaces share is taken for one's | 6 | 12 |
| A disk read leaves the old page in the TLB | 94 | 67 |
| A table that is reached at two addresses is not noticed | 38 | 646 |
| Unmasking misses a pending interrupt | 110 | 899 |
| A window on the stack outlasts its mapping | 794 | 301 |
| A page that was written to disk stays writable | 1,213 | 301 |
| The host's arithmetic is used in the wrong rounding mode | 1,566 | 269 |
| Two roots are still thought alike after one has changed | none of 4,275 | 670 |
| Clearing MXR keeps the TLB | none of 4,275 | none of 17,271 |

Each is one try, so only the large differences mean much. But libFuzzer had run hundreds of thousands
of inputs to choose those few thousand, and they were no better than chance. These bugs are not in
lines. They need several things to happen in order, mostly in generated code, which has no counters;
and libFuzzer keeps the shortest input that reaches a line, which is the one where least happens.
It is also slow: 40 to 90 inputs a second with sanitizers and counters, against about 400 in
the ordinary build, which is moreover the code that we ship.

Started from nothing, on crowded cores, libFuzzer found 13 of 21 planted bugs in seven minutes.

So we run both. libFuzzer with the sanitizers looks for bad memory accesses, and `--random` in the
ordinary build looks for wrong answers.

The last row was our generator's fault: no page could be run but not read. The same trial showed that
the agent's fuzzer never spelled a whole result, and that the export's seldom changed a field of a
protocol buffer and left it readable. With those mended, random inputs found each of 22 planted bugs
within 14 seconds. The inputs that did are in the corpora, named for what they catch.

## The daemon

Its handlers could have been called on a pretended journal and engine. We run the real ones, with
etcd and TLS, at about 5 inputs a second, or 24 in the ordinary build. That paid before the first
input: UBSan saw that two functions named `ToError`, with different results, were one symbol. GCC had
happened to inline the engine's everywhere.
