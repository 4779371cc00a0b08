# A faster CI

We compile in unity batches, remember clang-tidy's passes, and run all checks as one graph. A cold build of the product fell from 3,480 CPU seconds to 1,390,
clang-tidy on an unchanged tree from about 13,000 to 35, and a fresh `make demo` takes 214 s.
`make test` took 42 minutes on 32 cores, and **the goal of 25 is missed**: a run took 32 with warm caches, and 39 with cold ones and beside other work. With 289 checks it takes 36.

## Unity builds

A file of `src/host` took about 25 s, nearly all of it on the headers of gRPC, Boost and spdlog. Ten files together took 36.

`cmake --preset release && ninja -C build -j32 coppice python_package`, with no ccache, on 32 idle AMD EPYC cores. The commits took turns, three times each:

| | 4ba825b | acb70a8 |
|---|---|---|
| CPU seconds | 3,037 to 3,549 | 1,307 to 1,442 |
| configuring | 16 to 17 s | 2 to 3 s |
| compiling | 103 to 120 s | 75 to 80 s |

- **We did not use CMake's `UNITY_BUILD`.** It batches by position, so a new file moves the others, and can expose a clash between two that nobody touched. It includes by absolute
  path, which reaches `__FILE__` and so keeps checkouts from sharing ccache. And the sources vanish from the compilation database, which our lint took to mean "cross-compiled, skip it".
- **A file's batch is a hash of its name.** The price is uneven batches: the slowest takes 40 s and most take 25, so an edit costs up to 15 s more than it did.
- Twenty local names were changed. Several were overloads, which compile, and could have changed which function a call finds. Nothing checks for new ones.
- `pages`, `cluster` and `machine` are left alone, so that inlining on the hot path stays as it was measured.
- **Wall time fell far less than CPU time.** The log showed the host's batches starting at 35 to 40 s: the library depended on the image builder, and so on the guest's agent,
  which is one long command. That dependency is now the program's. The table is from before that, and we did not time it again.
- **Configuring** was slow because `pkg_check_modules` asks pkg-config many questions, and each one about gRPC walks Abseil's graph. We ask one.

## clang-tidy

Debian packages no cache for it. We first meant to key on the preprocessed text, but that loses `NOLINT` comments and macro definitions, which checks read. So the key is the bytes of
every file that `clang-scan-deps` lists. For 450 files that takes about 35 CPU seconds. A cold run is as slow as ever, and a change to a widely included `.proto` makes most of it cold.
So nothing waits for lint, and it runs at the lowest priority on what the tests leave idle.

## One graph

Five phases ran in turn. A file with one host booked 6 cores and one with several booked 8. Measured, 26 files with several hosts used 4,240 CPU seconds in 4,380 s: one core each.
That was on a machine with a load of 100 to 200, which stretches wall time and so understates the cores. Hence the floor of two cores for each process of a file, and one more among the hogs.
The checks with one host took 14,300 CPU seconds in all.

We guessed that wall times would halve on a quieter machine. With one host they fell by a fifth, and often 15 to 50% of the cores stood idle.
[Booking one core for each process, and one more](experiments/tighter-test-bookings.patch) takes a fifth less time when the measured times are replayed through the scheduler: about 26 minutes for 33.
It has never been run, so it is not in force. About twenty fleets would share one disk with their etcds, and a chance failure costs more than seven minutes. Run it ten times on an idle machine first.

| scheduler | result |
|---|---|
| CTest, on a generated file with `PROCESSORS` and `COST` (commit 40a617e) | It starts whatever fits, so cores that came free one at a time went to small tests. `exactly_once_test` had nearly the highest cost and books 12 cores. It ended last of the 174 checks before the quiet ones, which all waited for it. |
| Our own loop: longest first, and nothing overtakes a check that lacks only cores | Kept. It is about as long as the code that wrote CTest's file and read its XML. It refuses a CTest property that it would ignore. |

The first whole run, of 242 checks at 8342642, took 39 minutes and 49,100 CPU seconds: 1.7 minutes to build, 18.5 until the hogs had ended, and 19.2 for the quiet tests.
clang-tidy took 13,200 of those CPU seconds, and the three other builds 4,900. An audit ran beside it on eight of the cores for most of that time. No check failed by chance.

`pinned_test` and `journal_test` are in three shards each, for `make check`. That took 123 s on six crowded cores, with warm caches.

## Order gains nothing

At 733baf31, 289 checks took 35.4 minutes after a build of 0.8, on 32 AMD EPYC cores with the environments booted. Only lint failed, on one file's format. The hogs ended after about 19 minutes.
They all used 43,200 CPU seconds, or 22.5 minutes of 32 cores, and booked 61,900.

About 30 files had no measured time, so we guessed that long ones started late. Replaying [that run's times](../bench/results/suite-timings.tsv) through the scheduler says otherwise.
The replay assumes that crowding slows no test, so it flatters the last three rows.

| each change alone | minutes, simulated |
|---|---|
| None | 35.2 |
| Longest first by the new times, with the old bookings | 35.5 |
| The new times for bookings too. Files that ran faster used more cores, and so book more | 39.3 |
| The new order, and the lower of each file's two bookings | 34.2 |
| One core less for each end-to-end file among the hogs | 32.3 |
| One core for each process, in place of two | 26.4 |

None is in force. Those that gain do so by crowding, and none has been run.

`make check` took 173 s on seven cores from an empty build folder, with a warm ccache and no changed file: 53 s to build, and 120 for its 71 checks.

## What crowding found

Two cases of `test_fleet.py` failed at that load, on the code from before these changes. Both were the tests' fault, and their assertions are unchanged.

- `a_host_that_hangs_makes_nothing` read its baseline of reserved memory just after another host had made the cluster, when the owner may hold its room twice. Another case already waited for that.
- `leaves_all_or_nothing` assumed that a crashed host is back before its lease lapses. It took 6 s, so the parent was adopted, and two hosts that should have held the same did not.
  The test now moves adopted clusters back. We forced the adoption to check that.

`test_pages_between_hosts.py` then failed once, with every answer right: its case of a lender that is lost with pages unsent had none unsent. The borrower had fetched 27 MB "for first commands".
A scout that misses its 500 ms is replaced by the parent's last pages, which here hold the whole hoard. The case now sends nothing ahead.

## A check that failed with no failed case

A whole run of 6205f444 failed `test_handover`, and its summary named no case. The log was not kept. The times of its files show that it ran for 208 s, and that pytest exited in an orderly way.

After each check, `contain.py` searched `/proc` for its orphans with `Path.glob`. That raises `ProcessLookupError` if any process on the machine ends at the wrong moment. Beside six loops that start processes,
3 of 2,064 searches raised, and a run makes at least 357. This fits what we saw, but nothing proves that it was the cause. It now reads its own list of children: 0 of 1.2 million calls raised.
Three tests searched a process's threads in the same way. The summary now gives the last lines of a log that names no case.

## Not done: seeded stores

Starting three hosts, creating `minimal` and running a command takes 9.1 CPU seconds, of which 5.7 copy and check the environment's 129 MB three times. The mean case takes 11, so seeding could save
perhaps a quarter of the fleet tests' time. But those tests would no longer exercise the copying, and packs that were shared by links would be spoilt by the tests that damage them.

## The demo

It installs nothing that only the checks need, and builds no benchmark. On a fresh machine of 32 cores it took 214 s (n = 1): 26 to install, 2 to configure, 86 to build,
and 100 to make the image, boot the Swarm and run the step. Packages came from a nearby mirror, and the machine already had GCC, CMake and Ninja.
