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

## Reading for them

Two runs of CI in a row each failed on one or two tests that had always passed. Such a test fails about once in a hundred runs, which repeating seldom finds.
So we read the harness and the tests, and asked of each assertion what guarantees it. These are the findings in the harness and in the tests of the clients.

| where | cause | forced by |
|---|---|---|
| `running`, which about twenty files use | Linux had 32,768 process ids, and a busy machine used 330 a second, mostly for threads. `/proc` shows a thread under its id too. So a host that had been dead for some seconds could seem to run. | giving it a thread's id |
| `pages_between_hosts` | Its clean-up sent SIGCONT to a host that had crashed. `kill` takes a thread's id as well, so that could wake a process which another test had stopped. | not forced |
| `client_patience: started first` | A strict expected failure named one exception. Its bug can also hang, and did so in 1 run of 600. | running its script 600 times |
| `cli: a_training_step` | Nothing made `coppice events` begin to follow before the prune that it was to see. | stopping it for 12 s |
| `bad_input` and `request_limits` | Thousands of raw calls, with no retries, shared a channel that a ping of over 3.5 s would close. | stopping the host for 6 s |

The product had no fault of the first kind. It signals only its own unreaped children, or a process whose start time it has checked.
A process id namespace for each check would have removed the whole kind. We left that, since tests that trace, mount or run Slurm would all have met a new setting at once.

**Stopping processes at random found nothing** in thirteen files of the clients' tests. About every 3 s, it stopped three in ten of a test's processes for up to 1.5 s. Stops of up to 1 s every 2 s found nothing in thirteen more files,
most of them new. Most files ran only once, so that rules out only a broad dependence on short stalls. The table's stops had to be aimed.

## The tests of machines

We read the thirty files that test machines, forks and recovery, and the engine's C++ tests that use real time.

| test | cause | forced by |
|---|---|---|
| `several_cpus: the_seed_decides_a_race` | Four reseeded siblings had to end a race in at least three totals. Among 64 siblings the totals lay from 2,299 to 2,397, and a pair was equal about once in 65 times. So it would fail about once in 550 runs. It now compares every value that the processes read. | working it out from those 64 |
| `guest_corners: before_it_is_accepted` | A read ran a stepped clock while another thread was still to forward a connection. The server's timeout of 600 guest seconds looked generous, but an idle cluster passes it in 0.5 real seconds. | holding that thread for 2 s |
| `recovery: without_etcd`, and three cases of `hangs` | They sent SIGSTOP and went straight on. A process's other threads run until one of them has been scheduled to take the signal. | not forced |
| `hangs`, wherever it holds a thread | It listed a process's threads and then read their names, and one may end in between. | not forced |

**Nothing else found a failure.** The client that hesitates, for 1.5 s before each line, passed twelve files. It cannot open a gap in another thread, which is why it would have missed the second row.
The searches for planted bugs in `test_crashes` broke promises 54 and 133 times in their first round, so four rounds are ample.

Three cases of `test_replay_checks` need a short command to end within a deadline of 5 s. A longer stall would fail them. We left them, since only a longer deadline would help.

## The seed of CI

CI drew a new seed for each run. So a commit could pass on a developer's machine and fail in CI for a reason that nobody had been able to see, and a second run could pass with the bug still there.

| the seed of CI | |
|---|---|
| New for each run | It tries the most seeds, but a verdict is not a fact about the commit. |
| A constant | Somebody chooses it, and no other draws are ever tried. |
| The commit's id | A corrected sentence would draw new ones. |
| **A hash of the code and the tests** | The same code meets the same draws, and every change meets new ones. |

The cost is that a second run of one commit tries no new seed. `make test`, `make repeat` and the sweeps of rewards still do.

That choice was [later undone](bugs/a-second-run-found-its-set-ups-cached.md): the repeated seed itself failed a run, and CI draws at random again.

## The outside, the adapters and images

| cause | found by | mended by |
|---|---|---|
| Tests installed the newest release of some 500 packages, and Gymnasium from Debian's unstable suite. | Reading. | Pins, in `tests/pins`. |
| For each `RUN`, buildah seals a copy of itself in memory. A busy kernel can refuse that with `EBUSY`. Every image that a test pushed had one. | One of eight repeats of a new test, at a load of 90. We did not force it. | Laying out the same files with no `RUN`. As root, BuildKit's `runc` seals nothing, by `strace`. |
| One timing was both a download's patience and its limit on silence, and tests set it to 1 s. A stalled test server was asked twice, and a count was wrong. | Reading, and forced by a stall of 1.5 s. | Two timings. The tests of a stall and of a short outage have fleets of their own. |
| `grep -r` over a running fleet's folder exits with 2 if a file vanishes. | Reading. | Asserting that it found nothing, and that it met no other error. |
| Two tests found a free port and let it go, for up to half a minute. | Reading. | Port 1 for a refusal, and a bound socket that holds the port for a server. |
| A guest had to run 10 s within a server's sleep of 1 s. | Reading. | The same ratio, with 300 s and 30. |

We left the tests of exposed ports in outages as they are. They pause a host for 2 s, and the client takes a gap of 1.5 s for an outage, so a stall of half a second at one instant could still fail one.

## The first whole run of 0.3.0

An earlier try was stopped after five checks, since other builds had used up the memory and the disk. In the run that went to its end, these failed. The first four rows came from fixes whose authors had not run those checks through the suite.

| check | cause | mended by |
|---|---|---|
| `pinned_test` | Two new fields of an input, which only the host reads, were not named in `FirstVersionWith`. | Naming them with the host's other fields. The test is unchanged. |
| `test_harbor.py -k too_slow` | A timeout now asks the cluster whether a server had failed. It passed a second check after its trial had been stopped, and became "this connection to the fleet is closed". | A closed `Attempt` does not ask. The test is unchanged. |
| `test_harbor.py -k lone_dockerfiles` | One trial's mock made `status` fail for every cluster. The other trial now calls `status` too. | The mock is of that trial's own cluster. The assertions are unchanged. |
| `test_failed_calls.py`, `test_relay_outages.py` | They named an environment by a path from the top of the checkout, where they had been tried. The suite runs them from its build folder. | A path from the test's own file. |
| `test_upgrade_under_load.py -k killed` | This one alone was chance, and [a real bug](bugs/an-empty-note-stopped-an-upgrade.md). | A fix in the host. The test is unchanged. |
| `test_quarantine.py`, `test_transfer_limits.py`, `test_failover.py`, `test_late_repeats.py` | A second whole run was started beside it, and filled the disk for some seconds. Each failure says so. | Stopping the second run. Two runs need more than 30 GB of free disk. |

The second run failed `test_lost_host.py`, and not by chance. A large input's record had come to keep the host's fields of its task, so `history` showed a collected one as an empty task. It now says again that the input is no longer kept. The test is unchanged.

It also failed `test_etcd_files.py -k supervisors_save`, by chance. The test waited for exactly three lines of "votes and serves". One member started late, so the other two were restarted and said it again, which made five. The test now waits until each of the three has said it.
