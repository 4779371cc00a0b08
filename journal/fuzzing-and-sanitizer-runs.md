# The first long runs of the fuzzers and sanitizers

What was run, for how long, and what it found. The commands are in [fuzz/](../fuzz/README.md) and [tests/sanitizers](../tests/sanitizers/README.md).

## Fuzzers

### What was run

| target | libFuzzer's inputs | hours | random inputs | hours |
|---|---|---|---|---|
| `translator` | 713,000 | 3.1 | 1,078,000 | 0.65 |
| `mmu` | 614,000 | 3.1 | 980,000 | 0.65 |
| `devices` | 309,000 | 1.6 | 322,000 | 0.2 |
| `agent` | 222,000 | 1.2 | | |
| `export` | 697,000 | 1.2 | | |
| `pack` | 4,456,000 | 1.1 | | |
| `environment` | 1,927,000 | 1.2 | | |
| `api` | 40,000 | 1.5 | | |
| `api`, with tasks for `Send` and `Receive` | 12,000 | | | |

Hours are those of fuzzers with a core each, less an estimate for some minutes in which they shared.
`api` spends part of them waiting. The last 13 minutes of every other row, and all the random inputs, ran
after the last fix, and found nothing. The last row came later, took 40 minutes on a crowded machine, and found nothing.
Nor did a `make fuzz` then.

The corpora that libFuzzer grew, of which we keep a sample, reached every line of the MMU and the TLB, and
99% of those of the translator, the CPU and the devices. We planted 26 bugs, and random inputs found 23 within 14 seconds each. Of the other three, two
were the path and JSON findings below, put back, which libFuzzer did not reach in seven minutes; the
corpus catches those. The third let error messages hold bytes that are not UTF-8, and a minute of
`api` missed it.

### Findings

All are fixed.

| finding | found by |
|---|---|
| Translating a page could evict the TLB's entry for that translation, so [stale code ran](bugs/l01-stale-translations.md). | reading; `squeeze` finds it |
| An agent that had been down was [heard differently](bugs/l02-a-break-in-a-run-was-visible.md) if a run was broken off between two of its frames. | `divide` |
| An environment's `from` could lead out of its folder, so a client could copy the host's keys into a guest. | reading, to write the target |
| A long dotted key in `environment.toml` overflowed the daemon's stack. | `environment` |
| So did deeply nested JSON in an image archive. | reading |
| Sparse files in an upload were read whole into the daemon's memory. An import may now hold a quarter of the budget, and is refused unread beyond that. | reading |
| An import with control registers that no guest could set ran differently in the two tiers. | `export` |
| A cut at the very end of guest time did not load. | `export` |
| A tree with pages past its end stopped the process that exported it. | `pack` |
| A pack's table could ask for a buffer of 2 GiB. | reading |
| Two functions with different results had one symbol. The compiler happened to inline one. | `api` |

## Sanitizers

### What was run

**The whole suite has not yet finished under either.** We had about 90 minutes of six to eight cores of a crowded machine, so we ran
it file by file and cut each off after 5 to 15 minutes. Every end-to-end file was started under TSan.

| under TSan | tests |
|---|---|
| End to end, in full | `bad_input`, `cli`, `commands`, `completion`, `connections`, `etcd`, `failover`, `folders`, `gymnasium`, `history_checker`, `injected_faults`, `interruptions`, `mcp`, `operations`, `past`, `quarantine`, `real_clients`, `rl`, `standbys`, `terminal`, `web` |
| The same, but before the last changes to the scheduler and placement | `connections_between_hosts`, `forking`, `recovery` |
| Cut off, with this many passed | `fleet` 26 of 34, `copies` 12 of 15, `pages_between_hosts` 7 of 10, `crashes` 4 of 37 (8 earlier), `store_damage` 2 of 16, `swarm` 2 of 4, `own_environment` 2 of 3, `exactness` 1 of 10, `documents` 1 of 11, `fleet_faults` 1 of 19 and 15 minutes of a trial |
| Cut off in their first test | `big_tree`, `exactly_once`, `neighbours`, `pressure`, `reward_spread`, `tasks` |
| Not run on sanitized programs | `package` and `wheel`, which pack the release build and fail without it; the Spin models |
| C++, cut off | `linux_test`, `qemu_agreement_test`, `exactly_once_test`, and `budget_test`, which also fails on the sanitizer's memory |
| C++, in part | `containment_test`, without `Blame.*` (one hangs in TSan's handling of signals) and its count of the engine's files |
| C++, in full | All the others, `machine_test` and `architecture_test` among them, and the fuzzers' corpora |

Four cases of `connections`, `etcd` and `quarantine` passed in a run of their own, after the fixes below or to the annotations.

Under ASan and UBSan, `bad_input`, `connections`, `connections_between_hosts`, `forking`, `operations`, `recovery`, `standbys` and
`terminal` passed in full, with 7 of `failover`'s 11 and 7 of `fleet`'s 34. There was no report. For most of those, a crash of
the daemon on an unmapped address would have made none, and was left for the test to notice.

### Findings

| finding | fix |
|---|---|
| The answer to a call between hosts could signal the scheduler of a spare thread that had ended and freed it. | Threads wait on the standard library's future. |
| A command that exited tore down OpenSSL's locks, with nothing to say that gRPC's thread had done with them. | OpenSSL is left standing. |
| Four of `test_etcd`'s tests copied a folder while a file in it was being removed. The slowness showed it. | They wait for that. |
| Abseil's deadlock detector was running inside gRPC, in releases too. | It is off. |

We planted a race in the daemon, between a network thread and a fiber, and one in the confined engine. `make races` failed on both,
though the tests passed. ASan caught a fiber that read the stack of one that had ended.
