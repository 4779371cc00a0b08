# Tests that fail by chance

Twice a whole `make test` failed on one test that had passed many times before, and each time the cause was a
real race. A suite of a hundred programs and files that must all pass can afford very little chance, so we went
looking for the rest.

## Three ways to look

**Running it again** is the obvious one, and found the least for its cost. We did it beside other work, at a load of
up to 300 on 32 cores. One `test_etcd` failure came of it, and in the output of a test that had *passed*, a line
saying that a process had aborted inside gRPC.

**Shaking the daemon.** The last failure had needed a fast machine, on which a job that runs every second came late.
So in a throwaway build each host ran each of its periodic jobs at 0.03, 1 or 3 times its period, and one in fifty of its
blocking calls slept for 0.5 to 100 ms before or after the work. That found no fault in the system, and one in a test.

**A client that hesitates.** What that test had got wrong was to assume that nothing would happen between two of
its own lines. An overloaded machine opens such gaps rarely and at random, and at great expense. It is cheaper
to open them all: we wrapped the client so that it slept for a second or two before the first call from each line
of a test. It costs almost no CPU, and one run covers every line. We would now do this first for any new test.

## What they found

- **A host could abort when etcd stopped.** If a call ends with no status, the retrying layer of gRPC 1.51 fails an
  assertion. We saw it once, in `coppice etcd` as its member stopped, and a server that ends every call so kills a host at once.
  We retry calls to etcd ourselves, so that layer is now off for them.
- **A spilled cluster seemed not to be.** A test weighed a cluster after pruning the hog that had pushed it out, and
  found 19 MiB where it allowed 16. We first blamed the eviction, and a spill that was cancelled. Watching the
  figure showed otherwise: in three trials of nine the hog had kept 32 to 35 MiB of Linux's pages in RAM, which the two shared,
  and which became private within two seconds of the prune. The test had passed by asking quickly. It now weighs first.
- **A counter was read after the event that it was to count**, in two tests of checkpoints. The checkpoint
  usually took longer than the next call.
- **A test stopped a second member of etcd** while the first was still rejoining, and then waited for a quorum.
- **A search for a planted bug could come up empty.** Nine searches for an answer that precedes its record took twelve
  rounds. So four rounds would miss about once in 250 runs, and it may now take sixteen. The other searches of the crash and fleet trials
  found their bug in the first round, but for the missing fence, which already had sixteen.

## After placement and admission changed

A third `make test` failed on one test, and we looked again: each end-to-end file ran beside two others on three cores,
with the machine's load at 80 to 200. That is three to five times slower than usual. Each cause was then forced, so that the
failure came every time.

| test | cause | at fault | forced by |
|---|---|---|---|
| `fleet: whole_fleet_is_full` | Idle clusters were packed onto few hosts, and lots were drawn for the second. In 7 of 14 trials 36 forks filled h0 and h1, so the fleet was truly full once the test had filled h2. | the test, which now leaves room on a host that it names | printing each trial's placement |
| `admission: catch_up` | A cluster that is 4.5 s behind gives time up, and its commands do not wait. The test bounded the lag that it added, and not the lag that was there already. | the test, which now forgives all lag first | stopping the engine for 6 s beforehand |
| `isolation: swarms_run_docker` | A cluster that is compressed at rest did not count towards the equal share. If the hog needed over 10 s, its neighbours rested, it seemed to be alone, and it took 2,500 MiB of 3,072. They stalled as they woke. | **the system**. Resting clusters now count as one, and the hog stops at 1,760 MiB | waiting 11 s before the hog starts |

The first had been a toss of a coin since the change of placement, and had passed its few runs by luck. A test that leaves a choice to
placement should be run at least ten times, or have its placement printed.

For the third, our first guess was that the test's hosts were starved, since they live in a user namespace and cannot raise their priority. We had written that
fix before we saw that the other tests of the file had not been slow, and that only etcd's session is raised anyway. Printing each cluster's
account and its reason for stalling showed the cause in the second trial. A timeout on a loaded machine is not evidence of load.

## What we left

At a load of about 280, `test_fleet_faults` ran out of time: in one trial its clients had a few dozen answers in two minutes.
As root, each member of etcd raises its session's priority to 29 times the ordinary, and this test's members cannot, since they
live in a user namespace. We believe that the other fleets on the machine starved it. In `make test` it took 135 of its 900 seconds.

On a starved host, `test_a_busy_host_takes_fewer_than_its_memory_would_hold` never saw the load, because a
cluster was taken to want at most four times the CPU that it got. That limit has since been raised.
