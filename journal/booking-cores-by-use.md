# Booking cores by use

Each check now books 1.25 times the cores that it was measured to use, and five tests of deadlines have cores of their own.
A replay of a run with cold caches falls from 52 minutes to 38. **The goal of 28 is missed**, since the checks need about 52,000 CPU seconds,
which is 27 minutes of all 32 cores.

## The problem

CI took 44 minutes and was growing. An end-to-end file booked two or three cores for each process and used about one, and 88 of 328 checks had no timing.
[The earlier entry](a-faster-ci.md) had found that only crowding would gain anything, and had not dared to try it.

## What each change gains

These are replays of measured times through the scheduler, and not runs. The model slows tests when they want over 30 cores, and gives compilers what is left.
Forty files had no timing, and were taken to need 110 s, and 170 CPU seconds for each process. The testing build comes before all of this.

| | minutes |
|---|---|
| The old bookings and clang-tidy 16 | 51.9 |
| clang-tidy 22 alone | 51.8 |
| Bookings by use | 37.6 |
| And cores of their own for the tests of deadlines. **This is in force** | 38.1 |
| The same with a headroom of 1 in place of 1.25 | 35.4 |

- **clang-tidy 22** took 4,530 CPU seconds for 591 files, on a machine with a load of 30 to 140 (n = 1), against 8,980 for version 16 in an earlier run. A sample of five files had promised a quarter.
  It gains nothing under the old bookings, because lint ran on cores that were booked and idle. The 80 checks are now named, since the old wildcards would have added 41.
  Three of the 80 had become stricter, and we mended about thirty places.
- **No headroom** would gain under three minutes. We kept it, because one chance failure costs a whole run.
- **Ordering by cores times seconds** was worse by three minutes. The largest test then waited for Kubernetes to end, and nothing may overtake it. So no booking by use is over twelve cores.

## Cores of their own

A booking had been only arithmetic, so a test of deadlines still met its neighbours' bursts. Pinning every test with several hosts would need four cores for each, or over twenty minutes.
Moving running tests off some cores would race with their new threads, and some tests set their own affinity. So the last eight cores are a lane.
Hogs use it first, and no other check is ever started on it until the paced tests have ended.

## Sessions

Linux's autogroups share CPU time among sessions before they share it among threads. Every daemon has a session, while all of the tests' own processes shared the suite's.
On a fuller machine, the clients would have been starved by their own fleets. So each check now has a session.
That made `nice` useless to the compilers, which would have competed with the earlier release's build and its time limit. They now lower their session's priority too.

## Seeds

Most tests start tasks without a seed, often in another process, such as a framework's or `coppice mcp`. Passing one to each call would have missed those,
and a variable that the product reads could give a user's episodes all the same secrets. So tests put a `sitecustomize` on the path, which replaces the product's one source of such seeds.
The draws of one test go through one file, so that two processes never draw the same.

## Not done: seeded stores

On three hosts, creating `minimal` cost each of the two other hosts 1.2 CPU seconds, and the creating host 2.3 (n = 1, crowded). The creating host checks the whole cache whether or not its store has it.
So seeding would save about 2.4 s for each such fleet. We estimate 1,000 CPU seconds in all, or half a minute. For that, each of 90 files would have to be read for whether it relies on the copying, or it might pass without testing it.

## What is left

No file is on the critical path: the replay ends with many short checks, and the longest test takes about six minutes. Getting to 28 minutes needs less work, and not a better order.
The largest items are lint, the three other builds, the boot of Kubernetes, `test_fleet_faults` and the tests of the bundled tasks' rewards, which are over a third of the whole.

## The first whole run

d6e2f873 took 62 minutes, with warm caches. The machine lost up to half of its CPU time to its hypervisor, and had other tests beside the suite.
The checks had grown to about 58,000 CPU seconds, mostly through the judge that never gives up, and the replay then gave 42 minutes. No run on a quiet machine has confirmed that.

## Three leads that gave nothing

A run of CI with warm caches then took 56 minutes, and a replay of its timings 42.

- **Spare memory.** Touching a host's spare frames had been a quarter of a small fleet test's CPU time. On another machine it was 0.1 s of the 1.6 s that a create, a command, a prune and a check of `minimal` cost
  (n = 5, by each thread's CPU time). We think that the first machine's hypervisor had to supply the pages. A host cannot know that no fork will follow a create, so we left it.
  Most of the rest is decompressing and hashing the environment, once in the create and once in the check.
- **Long files.** With environments booted, the longest files start first, and no phase of the replay ends on one of them. Only `test_expose_outages` was shared among processes, because it took 540 of its 900 s.
  Sharing makes the order of a file's cases vary, which is a new way to fail by chance.
- **Tighter bookings.** The replay uses 15 to 28 of its 30 booked cores. Using the rest would crowd the tests that judge by deadlines.
