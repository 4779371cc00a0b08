# The journal

Each entry is about one choice or one investigation: what we tried, what we measured, and where we
were wrong. Its figures are those of its day. [The documents](../docs/README.md) say how things are
now. (The *tree journal*, in etcd, is another thing.)

## Start here

These five explain the three ideas of [the architecture](../ARCHITECTURE.md), and the rest assume them.

1. [Why we built a machine](our-own-machine.md), instead of using one that exists.
2. [Page trees](page-trees.md), and not `mmap` or `fork()`.
3. [The cut](the-cut.md): copying five machines that are in the middle of talking.
4. [What "saved" means](replay-or-write.md): replay from lineage, or write the pages first.
5. [Testing a system that heals itself](testing-from-outside.md), and the times that it fooled us.
   Then [the tests that failed by chance](failing-by-chance.md).

Then take the part that you mean to change. Within each, later entries build on earlier ones.

## The machine

- [Keeping the TLB invisible](the-invisible-tlb.md), since a clone starts with an empty one, and
  [a second TLB](a-second-tlb.md) behind it, which now [grows with use](a-growing-tlb.md).
- [Several CPUs that take turns](several-cpus.md), and what they cost.
- [Floating point](floating-point.md) that is the same on every host.
- [The translator](the-translator.md), and [traces and doors](traces-and-doors.md), which overturned
  several of its conclusions. [Old and young code](old-and-young-code.md) is what a full store keeps.
- [Defining x86-64](defining-x86.md) with an interpreter, and comparing it with a real processor. [Translating it](translating-x86.md).
- [Releasing amd64](releasing-amd64.md): its last changes, its pins, and a second vendor that we lacked. [Tuning its translator](tuning-x86.md), [and again](x86-windows-and-loans.md), which found a wrong answer.
- [Clusters of amd64 machines](amd64-clusters.md): one guest for two architectures, and which hosts may run a lineage.
- [Two architectures on one MMU](two-architectures.md). [The x86-64 board](the-x86-board.md), and how it sets accessed and dirty bits exactly.
- [The costliest loops](slow-loops.md): which were made fast, which are charged for, and which are still slow.
- [How we know that it is right](testing-the-machine.md), and [fuzzing it](fuzzing-the-machine.md).
- [A faster x87](x87.md), and a wrong digest that no test saw.

## Inside the guests

- [Building an image](image-building.md) for RISC-V without privileges.
- [The guests' date](the-guests-date.md), and how their clocks are moved.
- [Network policies and load balancers](network-policies.md) that idle at nearly nothing.
- [Nodes that come and go](nodes-that-come-and-go.md), zones, and 64 machines.
- [systemd, behind a small init](guest-init.md), and [the agent and its channel](guest-agent.md).
- [An agent that is down](an-agent-that-is-down.md), and the power cycle that brings it back.
- [What an idle swarm costs](an-idle-swarm.md), and [fewer instructions](fewer-guest-instructions.md) for a busy one.
- [What guests need not do](what-guests-need-not-do.md), [a cheaper crash loop](a-cheaper-crash-loop.md), and [the cost of an instruction](the-cost-of-an-instruction.md) in a training step.
- [A faster CPU](a-faster-cpu.md), as an environment's setting.
- [Caching a set-up](caching-set-up.md), entry by entry.
- [Kubernetes](kubernetes.md), compiled from Debian's source as a package of the image.
- [A current Kubernetes](a-current-kubernetes.md), which replaced it.
- [Running a user's own project](your-own-project.md): Dockerfiles, Compose and charts.
- [Letting a guest call out](calling-out.md), and running a command as another user.
- [A gateway machine](a-gateway-machine.md), through which guests call models and download.
- [Whose fault an outside failure is](whose-fault-an-outside-failure-is.md): refusals that pass, and policies that would void their episodes.
- [Stopping the clock in an outage](stopping-the-clock-in-an-outage.md) of an exposed port.
- [Stdin by a rule](stdin-by-a-rule.md), with no rehearsal.

## Clusters, and what a fork does to them

- [How long is a window?](window-length.md) And [cutting in a write storm](cutting-in-a-storm.md),
  when one takes too long.
- [Faults live in the switch](faults-in-the-switch.md), and not in `tc` or `iptables`.
- What becomes of [a running command](a-command-at-the-cut.md) and of
  [a forwarded connection](connections-at-a-fork.md) at a fork.

## One host

- [How the daemon waits](daemon-concurrency.md), and [its channel to the engine](engine-channel.md).
- Time: [scheduling and pacing](scheduling.md), [sixty live clusters](sixty-live-clusters.md) on
  sixteen cores, [commands on a full host](commands-on-a-full-host.md), and
  [who falls behind](who-falls-behind.md).
- CPU time: [what a rollout waits for](what-a-rollout-waits-for.md), [a fork that knows its kernel](a-fork-that-knows-its-kernel.md), [five misses in a thousand instructions](five-misses-a-thousand.md), and
  [waiting for a page](waiting-for-a-page.md).
- Load: [counting good rollouts](good-rollouts.md), [admission by CPU](admission.md), [keeping siblings at one pace](catching-up.md), [lag and rank](lag-and-rank.md),
  [admitting stepped groups](admitting-stepped-groups.md), and
  [one account, for the disk and placement too](one-account.md), [the whole host's CPU](the-whole-hosts-cpu.md), [what admission refused](what-admission-refused.md), and [one round to reserve](one-round-to-reserve.md).
- Memory: [keeping to the budget](budget.md), [making room](making-room.md),
  [a memory account for each cluster](a-memory-account.md),
  [six hundred stepped clusters](six-hundred-stepped-clusters.md), and [compressing them in RAM](compressed-ram.md).
- [Merging and compressing the cold pages of running clusters](cold-pages.md).
- [The slowest forks](the-slowest-forks.md), read one by one, and [a group's first commands](first-commands.md).
- [Hostile neighbours](hostile-neighbours.md), [what their attacks cost](what-an-attack-costs.md), and [blaming a cluster](blaming-a-cluster.md) whose
  guest crashes the engine again in every replay.
- [A faster CI](a-faster-ci.md): unity builds, a cache for clang-tidy, and one graph of checks.
- [Booking cores by use](booking-cores-by-use.md): tighter bookings, cores of their own for tests of deadlines, and one seed for a run.
- [What a handler may use](handlers-and-the-manual.md), and what the manual says.
- [Seams in the daemon](seams.md): the API by topic, the journal in parts, layers, and the table of timings.
- [Two builds](two-builds.md), so that the release holds no planted bug.
- [Hangs](hangs.md): telling a stuck thread from a slow one.
- [Sanitizing a whole host](sanitizing-a-host.md), fibers and all. [What the fuzzers and sanitizers found](fuzzing-and-sanitizer-runs.md).
- Measurements of [3105860 and earlier](earlier-measurements.md) and of [the builds after it](measurements-before-78276454.md), and [a start on a bare Debian](a-bare-debian.md).

## Losing nothing

- [Making the digest on each result cheap](cheap-digests.md): sixteen hashes at once, in the slots that run guests.
- [The floor of *usable*](the-floor-of-usable.md), and [waking less often](waking-less-often.md) for a command.
- [Checking a replay's memory and disks](checking-a-replay.md), without making a fork or a command wait.
- [How the tree lies in etcd](tree-journal-layout.md), and
  [journalling before each answer](group-commit.md) without a write for each.
- [A hundred thousand kept clusters](kept-clusters.md), which used to stall every fork.
- [An object store](an-object-store.md), and clusters that go cold.
- [Three hundred thousand cold clusters](three-hundred-thousand-cold.md): their pace, and what they cost.
- [A retried command happens once](retries-across-a-crash.md), and gets its result.
  [A different request under its id](reused-request-ids.md) is refused.
- [Keeping etcd from filling](a-full-etcd.md), and bringing back one that has.
- [Single prunes](single-prunes.md) and other chores share transactions, so that forks do not queue behind them.
- [A month of forks](a-month-of-forks.md): splicing out dead ancestors, and collecting only what has changed.
- [Ending a call](ending-a-call.md): deadlines, cancellation, and clients that die.
- [The store](the-store.md) of checkpoints, and [what it does when a read fails](a-failed-read.md) or
  [its disk is full](collecting-a-full-disk.md).
- [Fewer and cheaper checkpoints](fewer-checkpoints.md), and what a recovery needs of them.
- [Reference counts that saturate](reference-counts.md).
- [Resuming etcd without a quorum](resuming-without-a-quorum.md), and
  [the two holes that it left](one-disk-left.md).
- [Four of five](four-of-five.md): etcd comes back from a power cut without one of its machines.
- [Three members](three-members.md) of etcd, even on one machine, and what that costs.
- [A supported etcd](a-supported-etcd.md): from 3.4 to 3.7 in one transaction. [Why gathered commits stalled](stalls-of-gathered-commits.md).
- [Upgrades that keep exactness](machine-versions.md): a cluster keeps its machine version.
- [Stored folders of earlier releases](stored-fixtures.md), made small by a guest of a few pages.
- [An hour of faults](an-hour-of-faults.md) on real machines, and what it did not find.
- [Trying to break the fixes](breaking-the-fixes.md) to etcd, to repeated requests and to the judge,
  [checking mechanisms as they are written](checking-new-mechanisms.md), [checking backups and amd64](checking-backups-and-amd64.md), and [checking ports and Kubernetes tasks](checking-ports-and-kubernetes-tasks.md).
- [Unrecorded forks](unrecorded-forks.md)
- [Where a training step's time goes](where-a-step-goes.md), [testing shared work, the outside and etcd 3.7](testing-shared-work.md), and [testing cold clusters and users](testing-cold-clusters-and-users.md)
- [Freezing 0.2.0, and checking it under faults](checking-0.2.0-under-faults.md)

## Many hosts

- [Where a group goes](placement.md), and whether a far sibling should
  [fetch or replay](fetch-or-replay.md).
- [Moving a running cluster](moving.md), and [rebalancing](rebalancing.md).
- [Three copies](three-copies.md), [losing a host](failover.md), and the [standbys](standbys.md) that
  shorten its replays. [Replaying before the lease lapses](speculative-replay.md).
- [Failing over on suspicion](failing-over-on-suspicion.md), [replaying members in parallel](parallel-replay.md), and [handing over before a stop](handing-over.md).
- [Users](users.md), [their quotas and fair shares](fair-shares.md), and [running where labs have machines](running-in-a-lab.md).
- [Backups](backups.md), and [waiting for a slow peer](slow-peers.md).
- [A cluster in a file](a-cluster-in-a-file.md), and [hosts that come and go](hosts-that-come-and-go.md).
- [An heir starts from the fork's cut, and a standby always has a base](the-cut-on-the-heir.md).
- [A scout foresees a far sibling's first pages, and likely parents are kept warm](warm-hosts.md), which beat [starting beside the parent](start-here-or-warm.md).
- [A cut goes to another host as one stream of patches](cut-replicas.md), which replaced loans.
- [A fork's stream is relayed, and its owner does less before it](relaying-a-fork.md).
- [A standby is sent and stored as a diff](standbys-as-diffs.md), and [why it keeps its path and its interval](standbys-and-moves-again.md).
- [An old tree's stream is steered by its siblings' faults](an-ageing-tree.md), and [thirty hosts measure that](thirty-hosts-for-the-release.md).
- [A standby is sent and stored as a diff](standbys-as-diffs.md).
- [A pull takes scattered pages first, and a disk is read ahead](reading-at-link-speed.md).
- [Pages are sent as deltas, and stored whole](deltas.md).
- [What coordination costs](the-control-plane.md) as the fleet grows, and [a simulated fleet](fleet-simulation.md) of up to 1,000 hosts.
- [What thirty hosts showed](thirty-hosts.md), [what we did about a fleet's costs](fewer-hosts.md), [why a group is now spread](spreading-a-group.md), [thirty hosts against their goals](thirty-hosts-against-their-goals.md), and [at full load](thirty-hosts-at-full-load.md).
- [A burst of forks](a-burst-of-forks.md), as trainers ask for them.
- [What a group's first answers wait for](first-answers.md), [hosts that are sick but alive](sick-hosts.md), [thirty hosts again](thirty-hosts-again.md), [two builds there by turns](thirty-hosts-by-turns.md), and [the first fork](the-first-fork.md).
- [One protocol number](one-protocol.md), in place of fleets of mixed builds.

## For those who train

- [Judging an outcome](judging-an-outcome.md), [from out of reach](a-judge-out-of-reach.md), [proving a port closed](proving-a-port-closed.md), [episodes that outlive a trainer](episodes-for-trainers.md), [what a score costs](the-cost-of-a-score.md), [a judge that never gives up](a-judge-that-never-gives-up.md), [a cheaper judge](a-cheaper-judge.md), [the memory of a step](the-memory-of-a-step.md), [looks](looks.md), [users' own tasks](users-own-tasks.md), and
  [how much of a reward is noise](reward-noise.md).
- [Generated tasks, and the cache of their starts](generated-tasks.md), [adapters and `coppice eval`](adapters.md), [Harbor's tasks](harbor.md), and [a gateway for E2B's API](the-e2b-gateway.md).
- [Tools on the host](tools-on-the-host.md), and the time that their sleeps give the guests.
- [Fixed scripts, and half a repair](scripts-and-partial-credit.md); [who makes a start](making-a-start.md); [tasks on Kubernetes](kubernetes-tasks.md); [tasks with nodes, disks, clocks and policies](tasks-with-machines.md); [rewards on the web page](explaining-a-reward.md).
- [A trainer that dies](a-trainer-that-dies.md), and the clusters that it leaves.
- [Going back](going-back.md) to any moment of a rollout.
- [One client](one-client-for-threads-and-asyncio.md) for threads and asyncio, and
  [the web page](the-web-page.md).

[The baselines](baseline.md) are the commits that later work is compared with.
[experiments/](experiments) has the programs and patches behind the entries' comparisons.

## Bugs

One entry for each bug of commit 3105860: how it showed, its cause, the fix, its test and its cost. Within a class they are worst first.
What is still open is in the [known issues](../docs/known-issues.md#known-issues). [Statements that disagree](statements-that-disagree.md) lists where the documents contradicted one another.

**Lost data**

- L01 [Translated code ran with no TLB entry for its page](bugs/l01-stale-translations.md)
- L02 [A guest could see where its run was broken off](bugs/l02-a-break-in-a-run-was-visible.md)
- L03 [Holders that restarted collected copies that were still claimed](bugs/l03-holders-collect-claimed-copies.md)
- L04 [A request that was refused, or given up, was carried out later](bugs/l04-late-requests.md)
- L04 [A command or a fault that was given up followed a later one](bugs/l04-a-late-input-followed-a-later-one.md)
- L05 [A drain succeeded though its host, killed halfway, had the only copy](bugs/l05-drain-of-a-killed-host.md)
- L06 [During a repair, `doctor` saw no missing copy](bugs/l06-doctor-during-a-repair.md)
- L07 [A stale survey dropped the last copy as surplus](bugs/l07-stale-survey-drops-the-last-copy.md)
- L08 [A drain passed over what its disk could not read](bugs/l08-drain-passes-over-unreadable-objects.md)
- L09 [A repair that met one write error was never tried again](bugs/l09-failed-repair-never-retried.md)
- L10 [A pack that was not seen at a start had the collector delete sound packs](bugs/l10-pack-unseen-at-start.md)
- L11 [Wrong bytes for a few seconds had a lone host delete a retained past](bugs/l11-wrong-bytes-delete-a-retained-past.md)
- L12 [A checkpoint was recorded that no host could load](bugs/l12-a-checkpoint-that-cannot-be-loaded.md)
- L13 [A founder's image votes twice](bugs/l13-a-founders-image-votes-twice.md)
- L14 [A disk of an earlier fleet](bugs/l14-a-disk-of-an-earlier-fleet.md)
- L15 [Four of five erase the last copy](bugs/l15-four-of-five-erase-the-last-copy.md)
- L16 [Restarts shrink the voters](bugs/l16-restarts-shrink-the-voters.md)
- L17 [A damaged log looks short](bugs/l17-a-damaged-log-looks-short.md)
- L18 [An old disk under a one-member etcd lost confirmed writes in silence](bugs/l18-an-old-disk-under-one-member.md)
- L19 [A failed `up` takes the quorum](bugs/l19-a-failed-up-takes-the-quorum.md)
- L20 [A slow, clean stop let times to live run out](bugs/l20-slow-stop-expires-clusters.md)
- L21 [A lease, and `Rollouts.keep`, pruned what the user had kept](bugs/l21-a-lease-and-keep-prune-what-was-kept.md)
- L22 [Files that were reported as written were not on the disk](bugs/l22-saved-files-were-not-synced.md)

**Wrong answers**

- [A client that stood still for twenty minutes ran its request twice](bugs/a-suspended-client-ran-its-request-twice.md)
- [A result left without its digest, and a fork of the past without its check](bugs/a-result-left-without-its-digest.md)
- [A waiting fork was told that it could never fit, and fitted seconds later](bugs/a-waiting-fork-was-told-it-could-never-fit.md)
- [pip installed an empty package, and its grpcio waited a minute for a frozen host](bugs/the-client-that-pip-installs.md)
- W01 [A failure of the fleet was scored, and shown to the agent](bugs/w01-a-failure-of-the-fleet-is-scored.md)
- W01 [A result was dropped before its client could return](bugs/w01-a-result-is-dropped-before-its-client-returns.md)
- W02 [A group's call was refused though some members had had it](bugs/w02-group-calls-refused-though-they-ran.md)
- W03 [A member that finished early forgot its group's request](bugs/w03-a-finished-member-forgets-its-request.md)
- W04 [Any change to a cluster's record had a failed call run again](bugs/w04-calls-run-again-after-any-change.md)
- W05 [A long advance ran twice, and a connection that was given up ended as if complete](bugs/w05-a-long-advance-runs-twice.md)
- W06 [A `Process` lost output and input after an interrupted call](bugs/w06-a-process-lost-bytes-after-an-interrupted-call.md)
- W07 [`export` and `cp` reused the draft of a run that was killed](bugs/w07-a-killed-runs-draft-was-reused.md)
- W08 [Moves and drains said `DataLoss` of a cluster that had lost nothing](bugs/w08-moves-say-data-loss.md)
- W09 [The judge paid for five cheats that the documents rule out](bugs/w09-the-judge-paid-for-five-cheats.md)
- W10 [A flipped bit in a member's database](bugs/w10-a-flipped-bit-in-a-database.md)
- W11 [Four wrong answers with no fault at all](bugs/w11-small-wrong-answers.md)
- W12 [A recursive prune of a spliced ancestor did nothing](bugs/w12-recursive-prune-of-a-spliced-ancestor.md)
- W13 [A request id that was used again imported the wrong export](bugs/w13-reused-id-imports-the-wrong-export.md)
- W14 [`check` reported damage in a sound pool](bugs/w14-recount-beside-jobs.md)

**Security**

- S01 [A stranger with no certificate deafens a listener, or takes the memory budget](bugs/s01-strangers-deafen-a-listener.md)
- S02 [A jump at the very end of the code store was linked 3 GiB past it](bugs/s02-link-at-the-end-of-the-code-store.md)
- S03 [A long list, or many open calls, aborts the daemon](bugs/s03-long-lists-and-many-calls.md)
- S04 [A request that expands past 1 GiB aborts the daemon](bugs/s04-requests-that-expand.md)
- S05 [A guest hung an engine thread by running hot code while the code store was full](bugs/s05-translating-for-a-full-store.md)
- S06 [A guest's archive hung a download, or filled the client's disk](bugs/s06-a-guests-archive-hung-a-download.md)
- S07 [An import can have the engine killed, take 3 GiB, or fill the disk until etcd dies](bugs/s07-hostile-imports.md)
- S08 [One guest filled the disk, and its neighbours could not be forked, exported or given files](bugs/s08-one-guest-fills-the-disk.md)
- S09 [An endless chunk header takes memory without bound](bugs/s09-endless-chunk-header.md)
- S10 [One client's refused commands, or its forks, filled etcd](bugs/s10-claims-fill-etcd.md)
- S11 [Readable packs, a sparse file that is hashed for nobody, and a guest's escape sequences](bugs/s11-lesser-holes.md)

**Crashes and hangs**

- H01 [Held results had no bound for the host](bugs/h01-held-results-have-no-bound.md)
- H02 [Slow members never regain a quorum](bugs/h02-slow-members-never-regain-a-quorum.md)
- H03 [A live cluster's command got no CPU time while short forks kept coming](bugs/h03-starved-live-command.md)
- H04 [A stalled replay could not be cancelled](bugs/h04-a-stalled-replay-cannot-be-cancelled.md)
- H05 [A hung disk, or a stuck thread of the journal, kept its host's clusters for ever](bugs/h05-hung-disk-and-journal-threads.md)
- H06 [One host whose folder's name was not UTF-8 aborted every host](bugs/h06-names-that-are-not-utf8.md)
- H07 [A host that failed at each start kept its clusters](bugs/h07-a-host-that-fails-at-each-start.md)
- H08 [A late packet, or one sight of an old etcd, left a running host down](bugs/h08-a-running-host-stays-down.md)
- H09 [A hundred `check` calls at once deadlocked a host](bugs/h09-concurrent-checks.md)
- H10 [A drain after a group of over 256 spun the daemon's loop](bugs/h10-placement-spins-on-a-large-count.md)
- H11 [Learners evict each other, or are left without a vote](bugs/h11-learners-evict-each-other.md)
- H12 [A host whose disk was full or failing could not be drained](bugs/h12-failing-disk-cannot-be-drained.md)
- H13 [`history` and `diff` never answered while any host was down](bugs/h13-history-while-a-host-is-down.md)
- H14 [A fork of the past never ended while its parent kept moving](bugs/h14-fork-of-the-past-and-a-moving-parent.md)
- H15 [Clients gave up while the fleet was restarting](bugs/h15-clients-gave-up-early.md)
- H16 [A new client's deadlines crashed a host of 2e434e9](bugs/h16-new-clients-crash-an-old-host.md)
- H17 [The image builder keeps the web port, so a killed host cannot start again](bugs/h17-builder-keeps-the-web-port.md)
- H18 [Eight stalled readers block every export on their host](bugs/h18-stalled-readers.md)
- H19 [In machine version 2, a running command never ended once its agent froze](bugs/h19-frozen-agent-in-version-2.md)
- H20 [Four corner cases of the clients](bugs/h20-corner-cases-of-the-clients.md)
- H21 [A first `up` that is cut short](bugs/h21-a-first-up-cut-short.md)
- H22 [A power cut in the first `create` spoils apt's cache for good](bugs/h22-power-cut-spoils-apts-cache.md)
- H23 [An engine was killed as hung while its reclaimer only waited](bugs/h23-a-long-check-was-a-hang.md)

**Other broken promises, and tests that failed by chance**

- B01 [A hog's account lost spilled bytes](bugs/b01-account-loses-spilled-bytes.md)
- B02 [The test of the epoch check missed its planted bug](bugs/b02-epoch-check-test-misses-its-plant.md)
- B03 [Members vote before they have caught up](bugs/b03-members-vote-before-they-catch-up.md)
- B04 [A fork to another host took the engine over its budget](bugs/b04-ranking-a-repeated-page.md)
- B05 [Failover ignored the heir's memory budget](bugs/b05-failover-overfills-the-heir.md)
- B06 [On one thread, replays that nobody asked for stopped the host's own clusters](bugs/b06-unasked-replays-on-one-thread.md)
- B07 [A waiting fork lost its place when its parent moved, and held back forks for other hosts](bugs/b07-waiting-forks-and-their-places.md)

**Found while these were being fixed**

- [A Python client never went back to a host that had failed it](bugs/new-a-client-never-went-back.md)
- [A `keep` that was refused had protected its winners](bugs/new-a-refused-keep-protected-its-winners.md)
- [A checksum kept a host of an earlier release from joining again](bugs/new-a-checksum-kept-an-old-host-out.md)
- [A clean stop ended an advance for good](bugs/new-a-clean-stop-ended-an-advance.md)
- [A clean stop failed because its checkpoint found damage one pack at a time](bugs/new-a-stop-found-damage-a-pack-at-a-time.md)
- [A client waited behind a replay that nobody had asked for](bugs/new-a-client-waited-behind-an-unasked-replay.md)
- [A cluster that had lost a page was recovered from the same cut, again and again](bugs/new-a-lost-page-came-back-with-a-cached-cut.md)
- [A cluster was dropped for a page that the cache had](bugs/new-a-cluster-was-dropped-for-a-cached-page.md)
- [A cluster's share of etcd started afresh at each restart or move](bugs/new-a-share-of-etcd-started-afresh.md)
- [A copy to a redirected stdout was written over](bugs/new-a-copy-to-stdout-was-written-over.md)
- [A crash outside a cluster's turn blamed nobody, and could repeat for ever](bugs/new-crashes-that-blamed-nobody.md)
- [A crowd of real clients evicted one another](bugs/new-a-crowd-of-clients-evicted-one-another.md)
- [A deadline never came while one of the client's own pipes was stalled](bugs/new-a-local-pipe-outlasted-a-deadline.md)
- [A diff met the same lost page for ever](bugs/new-diff-met-the-same-lost-page-for-ever.md)
- [A drain succeeded while the only sound copy was on the drained disk](bugs/new-a-drain-left-an-unread-last-copy.md)
- [A drain that an earlier release had only begun counted as finished](bugs/new-an-earlier-releases-drain-was-trusted.md)
- [A fast writer overshot the ballast, and etcd stayed full](bugs/new-a-writer-overshoots-the-ballast.md)
- [A file whose name is not UTF-8 cut an upload short, in silence](bugs/new-upload-cut-short.md)
- [A flipped bit on one host stopped them all](bugs/new-a-flipped-bit-on-one-host-stopped-all.md)
- [A write across an upgrade was refused, yet happened](bugs/new-a-write-across-an-upgrade.md)
- [An empty `etcd-revision` hid an old disk](bugs/new-an-empty-etcd-revision.md)
- [A folder's download padded a file with zeros if it shrank meanwhile](bugs/new-download-padded-with-zeros.md)
- [A fork started from a cut that was lent before its parent's host crashed](bugs/new-a-fork-started-from-a-stale-loan.md)
- [A fork that could never fit closed the fleet while another waited for one host](bugs/new-a-fork-that-could-never-fit-closed-the-fleet.md)
- [A fork that was held up landed on a host whose drain had finished](bugs/new-a-held-up-fork-landed-on-a-drained-host.md)
- [A forked worker that used the fleet crashed its trainer](bugs/new-a-forked-worker-crashed-its-trainer.md)
- [A forward could pass its client's reset on as an orderly end](bugs/new-a-clients-reset-taken-for-an-end.md)
- [A forward that stopped ended its clients' answers as if they were whole](bugs/new-a-stopped-forward-looks-like-an-end.md)
- [A forward to a Unix socket was never reset at the guest's end](bugs/new-a-unix-socket-was-never-reset.md)
- [A founder that came late changed the fleet's mark](bugs/new-a-late-founder-changed-the-fleets-mark.md)
- [A group's command did not reach its last member until the others had ended](bugs/new-a-groups-last-share-was-held-back.md)
- [A host answered for a lost one whose address it had taken](bugs/new-a-host-answered-for-the-one-whose-address-it-took.md)
- [A host outlived its folder, and destroyed the next fleet's store](bugs/new-a-host-outlived-its-folder.md)
- [A host that had just joined was not listed, and could not be forked to](bugs/new-a-new-host-is-not-listed.md)
- [A host that held one renewal cost leases their clusters](bugs/new-a-stuck-renewal-lost-a-leases-clusters.md)
- [A host that was cut off from etcd showed a stale tree, and its streams of events fell silent](bugs/new-a-cut-off-host-showed-a-stale-tree.md)
- [A host that was started in another fleet erased its store](bugs/new-a-host-erased-its-store-in-another-fleet.md)
- [A host whose drain had finished could still inherit clusters](bugs/new-a-drained-heir-adopted-clusters.md)
- [A host whose folder began as a copy checked etcd in the original's name](bugs/new-a-copied-folder-checked-for-its-original.md)
- [A large input entered a cluster after its pause had returned](bugs/new-a-large-input-entered-a-paused-cluster.md)
- [A machine that crashed soon after its first boot lost its names](bugs/new-names-lost-in-an-early-crash.md)
- [A member of etcd ended without a word](bugs/new-a-member-ended-without-a-word.md)
- [A member that had another member's disk voted under that one's identity](bugs/new-a-member-voted-on-anothers-disk.md)
- [A move made a clean stop fail](bugs/new-a-move-failed-a-clean-stop.md)
- [A move off a full disk forgot a cluster's requests and output](bugs/new-a-move-borrowed-a-cut-without-results.md)
- [A move or a recovery restarted an idle clock, and forgot a streaming task's deadline](bugs/new-a-new-owner-forgot-wall-timers.md)
- [A new file from `Machine.write` was empty after its machine lost power](bugs/new-written-file-empty-after-a-crash.md)
- [A pause missed a member that its group's advance had yet to reach](bugs/new-a-pause-missed-a-member-out-of-reach.md)
- [A pause that was refused ended an advance](bugs/new-a-refused-pause-ended-an-advance.md)
- [A paused cluster kept 4 MiB of branches in memory](bugs/new-branches-stayed-in-memory.md)
- [A port of etcd that was edited left a dead voter](bugs/new-an-edited-port-left-a-dead-voter.md)
- [A power cut undid a member's promotion](bugs/new-a-promotion-was-forgotten.md)
- [A process that had exited was reported as killed, and lost the end of its output](bugs/new-an-exited-process-was-reported-killed.md)
- [A prune made a clean stop fail](bugs/new-a-prune-failed-a-clean-stop.md)
- [A refusal skipped its wait, and did not say why](bugs/new-a-refusal-skipped-its-wait-in-silence.md)
- [A refused `set_link` healed the link](bugs/new-a-refused-set-link-healed.md)
- [A refused drain said that every host was drained, when the others were down](bugs/new-a-refused-drain-overlooked-dead-hosts.md)
- [A relay's second ask started tasks that the first had been refused](bugs/new-a-relays-second-ask-started-refused-tasks.md)
- [A repeat of a pause ended an advance that began after it](bugs/new-a-repeated-pause-ended-a-later-advance.md)
- [A replay in the background kept a client waiting for minutes](bugs/new-a-background-replay-kept-its-client-waiting.md)
- [A replay of what had been collected said DATA_LOSS of a sound cluster](bugs/new-a-collected-past-was-data-loss.md)
- [A replay revived a cancellation that had been forgotten](bugs/new-a-replay-revived-a-cancellation.md)
- [A restart of a member spoilt a sound repair of `etcd-full`](bugs/new-a-power-cycle-spoilt-a-repair.md)
- [A restarted host freed nothing while some cluster was lost](bugs/new-a-lost-cluster-kept-all-garbage.md)
- [A server's reset passed for an orderly end if input was pending](bugs/new-reset-taken-for-an-end.md)
- [A share of a group's advance waited for all the others](bugs/new-a-share-of-an-advance-waited-for-the-others.md)
- [A short wait ended behind a fork that had died with its host](bugs/new-a-short-wait-ended-behind-a-dead-hosts-fork.md)
- [A silent host cost a waiting fork its place](bugs/new-a-silent-host-cost-a-fork-its-place.md)
- [A sound host that was killed often stayed away](bugs/new-a-sound-host-was-kept-away.md)
- [A store that had started empty deleted the packs that were put back](bugs/new-an-empty-store-deleted-packs-put-back.md)
- [A copy of a damaged database outvoted the sound member](bugs/new-a-copy-outvoted-the-sound-member.md)
- [A stuck mirror went unnoticed](bugs/new-a-stuck-mirror-was-missed.md)
- [A task that was derived from a bundled one was refused](bugs/new-a-derived-task-was-refused.md)
- [A torn write in etcd's log passed for damage](bugs/new-a-torn-write-passed-for-damage.md)
- [A transfer that had finished missed its deadline, waiting for a digest](bugs/new-a-finished-transfer-missed-its-deadline.md)
- [A write to `/proc/PID/root/...` replaced the machine's own file of that name](bugs/new-a-write-into-a-container-replaced-the-machines-file.md)
- [A write to a `Process.twin` could be dropped, with no error](bugs/new-writes-to-a-twin-were-dropped.md)
- [A write to a twin whose input was closed vanished](bugs/new-a-write-to-a-twin-was-dropped.md)
- [After a replay, a process with two streams was granted other amounts than its siblings](bugs/new-a-replay-changed-a-later-grant.md)
- [After etcd had grown, a running host still depended on its first member](bugs/new-a-running-host-knew-one-member-of-three.md)
- [An advance that was disturbed in its last window succeeded short of its siblings' instant](bugs/new-an-advance-arrived-within-its-last-window.md)
- [An earlier release's drain finished by itself, on one copy](bugs/new-an-earlier-drain-finished-on-one-copy.md)
- [An empty name meant every machine](bugs/new-an-empty-name-meant-every-machine.md)
- [An export into the current folder replaced that folder](bugs/new-an-export-replaced-the-current-folder.md)
- [An heir did not count protected clusters against its budget](bugs/new-an-heir-overlooked-protected-clusters.md)
- [An import took an export whose files had been emptied](bugs/new-an-import-took-emptied-files.md)
- [An interrupted `Machine.start` left its process running, with no handle](bugs/new-interrupted-start-left-its-process.md)
- [An interrupted `fork` left its group behind if another host had just died](bugs/new-an-interrupted-fork-asked-one-host.md)
- [An upgraded host exited for good when an old host adopted its clusters](bugs/new-an-old-hosts-adoption-ended-an-upgraded-host.md)
- [An upload of a folder ignored its deadline while it packed](bugs/new-packing-outlasted-a-deadline.md)
- [Calls stayed with an owner that was cut off from etcd, and its heir killed their commands](bugs/new-calls-stayed-with-a-cut-off-owner.md)
- [Calls that waited for a recovery stayed open after their clients had gone](bugs/new-calls-outlast-their-clients-in-a-recovery.md)
- [Forks of parents on different hosts were not served in order](bugs/new-forks-of-parents-on-different-hosts-have-no-order.md)
- [Four slow exports or diffs held up every result on their host](bugs/new-slow-errands-held-up-every-result.md)
- [Gymnasium played the wrong task if two had one name](bugs/new-gymnasium-confused-tasks-of-one-name.md)
- [Gymnasium's async vector garbled text](bugs/new-an-async-vector-garbled-text.md)
- [Hosts trusted a lone member that `etcdctl` had restored, unless Coppice started it](bugs/new-a-restored-etcd-of-ones-own-was-trusted.md)
- [Hosts waited for ever for one that had gone for good](bugs/new-hosts-waited-for-one-that-had-gone.md)
- [Hosts whose folders had one name deposed each other](bugs/new-hosts-with-one-folder-name-deposed-each-other.md)
- [In machine version 2, siblings with a frozen agent parted if one moved](bugs/new-a-move-forgot-a-stalled-agent.md)
- [Many streams with deadlines stopped a host's journal](bugs/new-many-deadlines-stopped-the-journal.md)
- [On a replaced disk, new packs took the names of those in the backup](bugs/new-a-new-disk-reused-pack-numbers.md)
- [One flipped bit lost a result](bugs/new-a-flipped-bit-lost-a-result.md)
- [One large output lost a host's other results at an `exec`'s deadline](bugs/new-a-large-output-lost-results-at-a-deadline.md)
- [Python's `download` was killed if its pipe's reader stalled for 30 s](bugs/new-a-download-into-a-full-pipe-was-killed.md)
- [Python's `forward` stopped accepting after one failure](bugs/new-forward-stopped-accepting.md)
- [Results were dropped while their call was fetching others](bugs/new-results-were-dropped-while-their-call-fetched-others.md)
- [Some replays were not checked against memory and disks](bugs/new-replays-that-are-not-checked.md)
- [Stepped siblings parted if a read of a process was repeated](bugs/new-a-repeated-read-parted-siblings.md)
- [The MCP tool `set_link` left a link cut that it was told to make slow](bugs/new-set-link-left-a-link-cut.md)
- [The `firewall` task paid for a secret knock if the judge's reading was forged](bugs/new-forged-reading-of-the-firewall.md)
- [The `firewall` task paid nothing for a sound repair that used `hashlimit` or `string`](bugs/new-the-judge-refused-honest-modules.md)
- [The check of a fork of the past stalled that fork for ever](bugs/new-a-check-of-the-past-stalled-its-fork.md)
- [The check that members' clocks agree could not fail](bugs/new-a-check-of-clocks-that-could-not-fail.md)
- [The command line took `010` for 8, and an empty list of machines for all of them](bugs/new-padded-numbers-and-empty-lists.md)
- [The files of a folder in `/proc` arrived empty](bugs/new-a-folder-of-proc-arrived-empty.md)
- [The fuzzed host saw its folder go](bugs/new-the-fuzzed-host-saw-its-folder-go.md)
- [The judge gave up while a machine was booting](bugs/new-the-judge-gave-up-during-a-boot.md)
- [The late end of a streamed file undid a later write](bugs/new-a-late-end-of-a-file-undid-a-later-write.md)
- [The name of a planted bug was in the release](bugs/new-a-planted-bugs-name-in-the-release.md)
- [The package lacked the machine version that an upgrade from 2e434e9 needs](bugs/new-the-package-lacked-a-machine-version.md)
- [Two tasks were judged too soon](bugs/new-the-judge-looked-too-soon.md)
- [Uploading a folder replaced links to folders, and reset the modes of folders that existed](bugs/new-upload-spoilt-existing-folders.md)
- [An enlarged pipe hid an exit, and a Unix socket hid a reset](bugs/new-open-corners-of-processes-and-files.md)
- [A command that was reported as killed ran on](bugs/a-killed-command-ran-on.md)
- [A rewritten file lost its mode, and a folder's upload left its container](bugs/a-rewritten-file-lost-its-mode.md)
- [Ordinary spellings of a value were taken for another value](bugs/values-that-were-misread.md)
- [Two container images got one name, and ordinary OCI archives were refused](bugs/image-names-collided.md)
- [A transfer over a slow link began again for ever](bugs/a-slow-link-looked-like-a-frozen-host.md)
- [`NotFound` and exit code 127 each stood for several things](bugs/errors-that-hid-their-cause.md)
- [`Fleet.events()` missed changes made before its first iteration](bugs/new-events-begin-at-the-first-iteration.md)
- [`Process.lines()` left a carriage return on each line of a terminal](bugs/new-a-terminals-lines-kept-a-return.md)
- [`coppice cp` left out the link `./../a`](bugs/new-cp-left-out-a-link-with-a-dot.md)
- [`coppice cp` wrote outside its target, and made stepped siblings differ](bugs/new-cp-left-its-target-and-parted-siblings.md)
- [`coppice exec C all` lost a large output on clusters of 13 machines or more](bugs/new-exec-all-lost-a-large-output.md)
- [`coppice exec` took a word in brackets for a list](bugs/new-exec-split-words-in-brackets.md)
- [`coppice export` made a private folder readable, and did not follow links](bugs/new-an-export-opened-a-private-folder.md)
- [`coppice mcp --task` scored an outage as the model's failure, if the action's deadline came first](bugs/new-an-outage-at-a-deadline-was-scored.md)
- [Rewards and observations depended on more than the agent's actions](bugs/rewards-and-observations.md)
- [The tests of rewards, packaging and values, without their fixes](bugs/tests-without-their-fixes.md)
- [`coppice up` failed instead of starting a host that had just exited](bugs/new-up-misses-a-host-that-has-just-exited.md)
- [`coppice up` waited for a member of etcd that hung](bugs/new-up-waited-for-a-hung-member.md)
- [`diff --files` passed over files whose time of change was old](bugs/new-diff-trusted-times-of-change.md)
- [`doctor` did not say whom starting hosts wait for](bugs/new-doctor-did-not-say-whom-hosts-wait-for.md)
- [`doctor` was content while a member of etcd had no vote](bugs/new-doctor-overlooked-a-learner.md)
- [`doctor` was content with a lone host that had lost its store](bugs/new-doctor-overlooked-an-empty-store.md)
- [`down` exited with 0 though it had made no checkpoint](bugs/new-down-hid-a-missing-checkpoint.md)
- [`download` said `NotFound` of a file that exists, and no folder came out of a rescue boot](bugs/new-downloads-from-a-damaged-machine.md)
- [`firewall` paid for a secret source port that was kept outside iptables](bugs/new-a-secret-port-outside-iptables.md)
- [`fork(at=SECONDS)` keeps an input that entered at the first retained instant](bugs/new-a-time-at-the-start-of-the-past.md)
- [`init-fleet` took addresses at which no member of etcd could run](bugs/new-init-fleet-took-ipv6-addresses.md)
- [`nohup coppice exec` killed its job](bugs/new-nohup-killed-the-job.md)
- [`os.fork()` could hang a Python client for ever](bugs/new-a-fork-could-hang-a-client.md)
- [`read` of a named pipe gave no bytes if its writer had yet to open it](bugs/new-a-pipe-with-no-writer-read-as-empty.md)
- [`up` and `down` in a copy of a folder acted on the original](bugs/new-a-copy-of-a-folder-ran-the-original.md)
- [`up` grew etcd from an old disk, and then erased the right one](bugs/new-a-grown-etcd-erased-the-right-disk.md)
- [`up` never started three members if one could not open its database](bugs/new-one-bad-database-stopped-up.md)
- [`up` went on with an etcd whose files had been deleted](bugs/new-etcd-ran-on-deleted-files.md)
- [Writes were confirmed by an etcd whose files were gone](bugs/writes-were-confirmed-on-deleted-files.md)
- [One flipped bit in the leader's database reached every member](bugs/a-damaged-leader-was-copied.md)
- [A host stopped though its memory had the last copy](bugs/a-host-stopped-with-the-last-copy.md)
- [Three ways in which a sound fleet did not start](bugs/three-starts-that-failed.md)
- [`write` missed the file that its path names: mounts, links and a renamed home](bugs/new-writes-that-missed-their-file.md)
- [`wrong-key` paid for a bare power cycle](bugs/new-a-power-cycle-undid-the-wrong-key.md)
- [A move that was not converging stopped its cluster for a long replay](bugs/moves-that-diverged.md)
- [Three faults around a lost host: `check`, an overfull heir, and replays that began again](bugs/three-faults-around-a-lost-host.md)

## Bugs of ee228749

**Decisions and costs**

- [Testing 0a59a953](testing-0a59a953.md)
- [The real BuildKit](the-real-buildkit.md)
- [The invariants of etcd's supervisor](invariants-of-etcds-supervisor.md)
- [Keys of layers](keys-of-layers.md)
- [The first four audits](four-audits.md)
- [Promises that ee228749 narrowed](promises-that-were-narrowed.md)
- [Translating Dockerfiles for buildah](translating-dockerfiles.md)
- [What a backup may delete](what-a-backup-may-delete.md)
- [What the fixes since ee228749 cost](what-the-fixes-since-ee228749-cost.md)
- [Who owns an ending](who-owns-an-ending.md)

**Bugs**

- [A backup destroyed what it was keeping](bugs/a-backup-destroyed-what-it-was-keeping.md)
- [A backup on read-only media could not be restored](bugs/a-backup-on-read-only-media-was-refused.md)
- [A backup was lost with its index](bugs/a-backup-was-lost-with-its-index.md)
- [A block kept a cluster that was unprotected elsewhere](bugs/a-block-kept-a-cluster-that-was-unprotected-elsewhere.md)
- [A build took stale layers](bugs/a-build-took-stale-layers.md)
- [A busy Unix server had its forwarded callers reset](bugs/a-busy-unix-server-had-its-callers-reset.md)
- [A cached record gave wrong names](bugs/a-cached-record-gave-wrong-names.md)
- [`restore --check` passed a backup with a damaged retired cluster](bugs/a-check-passed-a-damaged-retired-cluster.md)
- [A cluster was ready without its workloads](bugs/a-cluster-was-ready-without-its-workloads.md)
- [A create hung on the cache's lock](bugs/a-create-hung-on-the-caches-lock.md)
- [An `etcd-revision` that was cut short hid old disks](bugs/a-cut-etcd-revision-hid-old-disks.md)
- [A cut mesh earned the whole reward](bugs/a-cut-mesh-earned-the-whole-reward.md)
- [A damaged database was copied without a quorum](bugs/a-damaged-database-was-copied-without-a-quorum.md)
- [A deposed host dropped a cluster's last copy](bugs/a-deposed-host-dropped-a-last-copy.md)
- [A download made a private file public](bugs/a-download-made-a-private-file-public.md)
- [A failed command's result met a goal](bugs/a-failed-commands-result-met-a-goal.md)
- [A failing disk had a fork of the past refused as too large](bugs/a-failing-disk-was-called-too-small.md)
- [A failure of the fleet or of the model's provider was scored](bugs/a-failure-of-the-fleet-or-the-provider-was-scored.md)
- [A firewall rule's text froze the trainer, or passed for a rule](bugs/a-firewall-rules-text-froze-the-trainer.md)
- [A full disk was called a loss, and a neighbour's an outage](bugs/a-full-disk-was-called-a-loss.md)
- [A guest's answer filled the trainer's memory](bugs/a-guests-answer-filled-the-trainers-memory.md)
- [A guest's listing filled its host's memory](bugs/a-guests-listing-filled-its-hosts-memory.md)
- [A host that was named by its address deposed a running one](bugs/a-host-named-by-its-address-deposed-a-running-one.md)
- [A hung disk let a running trainer's leases expire](bugs/a-hung-disk-let-leases-expire.md)
- [A kept set made every replay differ](bugs/a-kept-set-spoilt-replays.md)
- [A killed service met a goal, and then came back](bugs/a-killed-service-met-a-goal-and-came-back.md)
- [A lease renewed what it had failed to prune](bugs/a-lease-renewed-what-it-had-failed-to-prune.md)
- [A folder named `swarm` changed every trainer's tasks](bugs/a-local-folder-replaced-a-bundled-tasks-environment.md)
- [A long time to live ended seconds late](bugs/a-long-time-to-live-ended-late.md)
- [A lost cluster stopped a drain that accepted its loss](bugs/a-lost-cluster-stopped-a-drain.md)
- [A lost page took with it the pages that only memory had](bugs/a-lost-page-took-the-pages-in-memory-with-it.md)
- [A majority's read hid changes from a mirror](bugs/a-majority-read-hid-changes-from-a-mirror.md)
- [A member that could not write added learners without end](bugs/a-member-that-could-not-write-added-learners-without-end.md)
- [A mount differed from its folder](bugs/a-mount-differed-from-its-folder.md)
- [A move dropped the last copy that memory had](bugs/a-move-dropped-the-last-copy.md)
- [A passing fault made a whole backup partial](bugs/a-passing-fault-made-a-backup-partial.md)
- [A policy could void its own episode](bugs/a-policy-could-void-its-own-episode.md)
- [A quick trainer outran a backup](bugs/a-quick-trainer-outran-a-backup.md)
- [An upload that was refused had changed its cluster](bugs/a-refused-upload-had-changed-its-cluster.md)
- [A repair in the background earned nothing](bugs/a-repair-in-the-background-earned-nothing.md)
- [A repair that was tested as a customer earned nothing](bugs/a-repair-that-was-tested-as-a-customer-earned-nothing.md)
- [A repeat needed its input to be copied again](bugs/a-repeat-copied-its-input-again.md)
- [A reply ran on the wrong machine, or ended its episode](bugs/a-reply-ran-on-the-wrong-machine.md)
- [A reseed waited for the agent, or was lost with it](bugs/a-reseed-waited-for-the-agent.md)
- [A restart of etcd was judged to have lost its settings](bugs/a-restart-of-etcd-was-judged-to-have-lost-its-settings.md)
- [A restore took a changed original for a restored cluster](bugs/a-restore-took-an-original-for-a-restored-cluster.md)
- [A restored cluster took records of the pruned one that had its id](bugs/a-restored-cluster-took-the-pruned-ones-records.md)
- [A restored episode was paid for an action that it did not list](bugs/a-restored-episode-was-paid-for-an-unlisted-action.md)
- [A right of way never ended](bugs/a-right-of-way-never-ended.md)
- [A rollout with `n=1` joined its parent's group](bugs/a-rollout-of-one-joined-its-parents-group.md)
- [A restart of 15 s voided the only try of `coppice mcp --task`](bugs/a-short-restart-voided-mcps-try.md)
- [A small environment filled its host](bugs/a-small-environment-filled-its-host.md)
- [A request that had been overtaken eight times undid a later one](bugs/a-starved-request-undid-a-later-one.md)
- [A stopping host counted on one that had never had the copy](bugs/a-stop-counted-on-a-host-that-never-had-the-copy.md)
- [A stopping host waited for etcd for ever](bugs/a-stopping-host-waited-for-etcd-for-ever.md)
- [A `trap` or an `exec` lost the shell's folder and variables](bugs/a-trap-lost-the-shells-state.md)
- [A vanished client's clock ran on](bugs/a-vanished-clients-clock-ran-on.md)
- [A waiting fork gave up on a host that it named](bugs/a-waiting-fork-gave-up-on-a-named-host.md)
- [A wall clock decided an order and a quarantine](bugs/a-wall-clock-decided-an-order-and-a-quarantine.md)
- [amd64 clusters were stranded once their machine had been replaced](bugs/amd64-clusters-were-stranded-on-another-vendor.md)
- [An earlier release opened an upgraded fleet](bugs/an-earlier-release-opened-an-upgraded-fleet.md)
- [An edited backup filled or hung the host that restored it](bugs/an-edited-backup-harmed-its-host.md)
- [`coppice eval` never got past one refused task, or one cut error page](bugs/an-eval-never-got-past-one-task.md)
- [An export dropped the only whole copy of a cluster](bugs/an-export-dropped-the-last-copy.md)
- [An export into an empty mount point failed](bugs/an-export-into-a-mount-point-failed.md)
- [An export could be read by every local user](bugs/an-export-was-readable-by-all.md)
- [An exposed port failed a guest's calls, and nothing was raised](bugs/an-exposed-port-failed-calls-unreported.md)
- [An import kept listening on an exposed port](bugs/an-import-kept-an-exposed-port.md)
- [An interrupted restore could not be finished after a backup](bugs/an-interrupted-restore-could-not-be-finished.md)
- [An old handle reached another process of the restored cluster](bugs/an-old-process-handle-reached-a-restored-clusters-process.md)
- [A cluster whose host was lost never expired](bugs/an-orphan-never-expired.md)
- [A drain that was undone went on emptying its host](bugs/an-undone-drain-went-on.md)
- [An uploaded folder had empty files after a crash](bugs/an-uploaded-folder-had-empty-files-after-a-crash.md)
- [Another image ran than was built](bugs/another-image-ran-than-was-built.md)
- [anyio cancelled the clean-ups too](bugs/anyio-cancelled-the-clean-ups-too.md)
- [Two calls of `rl.aio` outlived their cancellation](bugs/asyncio-calls-that-never-ended.md)
- [`attach` took any input of the judge's machine for a step's record](bugs/attach-took-any-input-for-a-record.md)
- [Cancelling an action that had not begun voided its episode](bugs/cancelling-a-queued-action-voided-the-try.md)
- [`check` said "All is well" of clusters that it had not replayed](bugs/check-called-all-well-what-it-had-not-replayed.md)
- [`check` kept a hung engine from being restarted](bugs/check-kept-a-hung-engine-alive.md)
- [At 3 GHz a rebooted machine's clock was ahead of the others](bugs/clocks-drifted-at-3-ghz.md)
- [`cp` crashed on a long path](bugs/cp-crashed-on-a-long-path.md)
- [Deleted programs earned the whole reward](bugs/deleted-programs-earned-the-whole-reward.md)
- [Some demands of the prompts had no probe](bugs/demands-that-had-no-probe.md)
- [`diff --files` compared a later moment](bugs/diff-compared-a-later-moment.md)
- [`coppice exec` dropped piped input](bugs/exec-dropped-piped-input.md)
- [`exec` took a command's flags for its own](bugs/exec-took-a-commands-flags-for-its-own.md)
- [Gymnasium kept a cluster for every task that it had drawn](bugs/gymnasium-kept-a-cluster-for-every-task.md)
- [Gymnasium's `reset` ignored its seed, and never replaced a lost start](bugs/gymnasiums-reset-ignored-its-seed.md)
- [Half a repair was not given its forty seconds](bugs/half-a-repair-was-not-given-its-forty-seconds.md)
- [Half of a hard task could not be earned](bugs/half-of-a-hard-task-could-not-be-earned.md)
- [Harbor's extra Compose file mounted an empty folder](bugs/harbor-mounted-an-empty-folder.md)
- [Healing an episode connected the judge](bugs/healing-an-episode-connected-the-judge.md)
- [`history` and `diff` passed control characters](bugs/history-and-diff-passed-control-characters.md)
- [`history` showed short secrets](bugs/history-showed-short-secrets.md)
- [Hosts left before others had checkpointed](bugs/hosts-left-before-others-had-checkpointed.md)
- [`init-fleet` aborted on an empty spare](bugs/init-fleet-aborted-on-an-empty-spare.md)
- [`init` misread a project](bugs/init-misread-a-project.md)
- [`init` took all memory at a comma](bugs/init-took-all-memory-at-a-comma.md)
- [Inspect allowed more than `max_steps`](bugs/inspect-allowed-more-than-max-steps.md)
- [A trajectory that went through jq did not replay](bugs/jq-spoilt-a-replay.md)
- [Mending more of a hard task earned less](bugs/mending-more-of-a-hard-task-earned-less.md)
- [One cut link between hosts spoilt a group's calls](bugs/one-cut-link-spoilt-a-groups-calls.md)
- [One write filled a repaired etcd again](bugs/one-write-filled-a-repaired-etcd-again.md)
- [The OpenEnv server obeyed any web page](bugs/openenv-served-any-web-page.md)
- [`Move`, `Drain` and `Check` outlasted their clients](bugs/operators-calls-outlasted-their-clients.md)
- [Other users could read the cache](bugs/other-users-could-read-the-cache.md)
- [Packing and printing outlasted deadlines](bugs/packing-and-printing-outlasted-deadlines.md)
- [`pkill -f` killed its own action](bugs/pkill-killed-its-own-action.md)
- [Quick forks starved a neighbour's checkpoints](bugs/quick-forks-starved-checkpoints.md)
- [Restarting every pod hid a cut pod network](bugs/restarting-every-pod-hid-a-cut-pod-network.md)
- [Resting clusters kept room that they did not use](bugs/resting-clusters-kept-room-that-they-did-not-use.md)
- [Seven replicas passed for one](bugs/seven-replicas-passed-for-one.md)
- [Siblings waited without limit for an owner that only answered pings](bugs/siblings-waited-for-an-owner-that-only-answered-pings.md)
- [SIGTERM during a fork left its group](bugs/sigterm-during-a-fork-left-its-group.md)
- [Six commits had made tests less strict](bugs/tests-had-become-less-strict.md)
- [The cache evicted too much](bugs/the-cache-evicted-too-much.md)
- [The judge healed a task's own partition](bugs/the-judge-healed-a-tasks-own-partition.md)
- [The packages conflicted after the demo](bugs/the-packages-conflicted-after-the-demo.md)
- [etcd's right disks were erased when they were put back](bugs/the-right-disks-of-etcd-were-erased.md)
- [The web page showed other things than happened](bugs/the-web-page-showed-other-things-than-happened.md)
- [Two hosts joined an etcd of one member](bugs/two-hosts-joined-an-etcd-of-one-member.md)
- [`up` gave two hosts one name](bugs/up-gave-two-hosts-one-name.md)
- [Valid files failed at `create`](bugs/valid-files-failed-at-create.md)
- [Waiting beside a write deadlocked](bugs/waiting-beside-a-write-deadlocked.md)
- [Waits on a stalled replay never ended](bugs/waits-on-a-stalled-replay-never-ended.md)
- [Writes were confirmed on one member of etcd alone](bugs/writes-were-confirmed-on-one-member-of-etcd.md)
- [An unconfirmed entry passes for another history](bugs/an-unconfirmed-entry-passes-for-another-history.md)
- [A test forked while its host was avoided](bugs/a-test-forked-while-its-host-was-avoided.md)
- [A backup replaced newer labels](bugs/a-backup-replaced-newer-labels.md)
- [A backup was lost with both its indexes](bugs/a-backup-was-lost-with-both-its-indexes.md)
- [A build copied its own output](bugs/a-build-copied-its-own-output.md)
- [A build wrote to its project](bugs/a-build-wrote-to-its-project.md)
- [A built image differed from Docker's](bugs/a-built-image-differed-from-dockers.md)
- [A cancelled call waited for a boot, or for an outage to end](bugs/a-cancelled-call-waited-for-a-boot-or-an-outage.md)
- [A command ran twice across a restore](bugs/a-command-ran-twice-across-a-restore.md)
- [A damaged `reserved-term` kept etcd down](bugs/a-damaged-reserved-term-kept-etcd-down.md)
- [A dead client's upload from a pipe never ended](bugs/a-dead-clients-upload-from-a-pipe-never-ended.md)
- [A dead host was said to be out of reach](bugs/a-dead-host-was-said-to-be-out-of-reach.md)
- [A divided call was refused after it had begun](bugs/a-divided-call-was-refused-after-it-had-begun.md)
- [A download could fill the client's disk](bugs/a-download-could-fill-the-disk.md)
- [A drained host's processor stopped a restore](bugs/a-drained-hosts-processor-stopped-a-restore.md)
- [A fence that named its machine inside ran on the first](bugs/a-fence-that-named-its-machine-inside-ran-on-the-first.md)
- [A fleet went back during a backup](bugs/a-fleet-went-back-during-a-backup.md)
- [A flipped bit in an export's listeners](bugs/a-flipped-bit-in-an-exports-listeners.md)
- [In machine version 2, a fork forgot a frozen agent](bugs/a-fork-forgot-a-frozen-agent.md)
- [A handle reached another process after two restores](bugs/a-handle-reached-another-process-after-two-restores.md)
- [A held cluster could not be restored](bugs/a-held-cluster-could-not-be-restored.md)
- [A host claimed last copies that others had](bugs/a-host-claimed-last-copies-that-others-had.md)
- [A Job of the manifests ran twice](bugs/a-job-of-the-manifests-ran-twice.md)
- [A `keep` starved, and its winners expired](bugs/a-keep-starved-and-its-winners-expired.md)
- [A kept firewall rule was read with the guest's own Python](bugs/a-kept-rule-was-read-with-the-guests-python.md)
- [A killed export could not be repeated](bugs/a-killed-export-could-not-be-repeated.md)
- [A live clock made up for a pause](bugs/a-live-clock-made-up-for-a-pause.md)
- [A log was continued by another founding's](bugs/a-log-was-continued-by-another-foundings.md)
- [A loss lifted a partition for the judge](bugs/a-loss-lifted-a-partition-for-the-judge.md)
- [A policy could void its episode in Harbor and MCP](bugs/a-policy-voided-its-episode-in-harbor-and-mcp.md)
- [A port that a rare match closed earned nothing](bugs/a-port-closed-by-a-rare-match-earned-nothing.md)
- [A refused command had emptied its file](bugs/a-refused-command-had-emptied-its-file.md)
- [A repair by a container earned nothing](bugs/a-repair-by-a-container-earned-nothing.md)
- [A repair traded two good copies for one](bugs/a-repair-traded-two-copies-for-one.md)
- [A request was counted after it was parsed](bugs/a-request-was-counted-after-it-was-parsed.md)
- [A reseed needed a running agent](bugs/a-reseed-needed-a-running-agent.md)
- [A retired log with the last copy was erased](bugs/a-retired-log-with-the-last-copy-was-erased.md)
- [A running command was refused for its processor](bugs/a-running-command-was-refused-for-its-processor.md)
- [A spoilt reply ended or voided an episode](bugs/a-spoilt-reply-ended-or-voided-an-episode.md)
- [A trickling pipe outlasted an upload's deadline](bugs/a-trickling-pipe-outlasted-a-deadline.md)
- [Accepting a loss ignored a retired log](bugs/accepting-a-loss-ignored-a-retired-log.md)
- [Accepting a loss lost whole clusters](bugs/accepting-a-loss-lost-whole-clusters.md)
- [Aliases rewrote an action's functions](bugs/aliases-rewrote-an-actions-functions.md)
- [An added Compose file lost the project's variables](bugs/an-added-compose-file-lost-the-variables.md)
- [An emptied node could be cut off](bugs/an-emptied-node-could-be-cut-off.md)
- [An exposed port guessed which calls had failed](bugs/an-exposed-port-guessed-which-calls-had-failed.md)
- [An outage reached a scorer, or a mean, as 0](bugs/an-outage-reached-a-scorer-or-a-mean-as-0.md)
- [An upload made a private folder public](bugs/an-upload-made-a-private-folder-public.md)
- [Backups trusted what an earlier client left](bugs/backups-trusted-what-an-earlier-client-left.md)
- [Clients lost a fleet whose hosts were replaced](bugs/clients-lost-a-fleet-whose-hosts-were-replaced.md)
- [Deleted libraries earned the whole reward](bugs/deleted-libraries-earned-the-whole-reward.md)
- [`doctor` failed for a host that was removed](bugs/doctor-failed-for-a-removed-host.md)
- [etcd ended, and its deleted files with it](bugs/etcd-ended-with-its-deleted-files.md)
- [`exec` dropped input from tee and from devices](bugs/exec-dropped-input-from-tee-and-devices.md)
- [`exec` dropped input that was piped through sudo](bugs/exec-dropped-input-that-was-piped-through-sudo.md)
- [`exec` read an endless pipe into memory](bugs/exec-read-an-endless-pipe-into-memory.md)
- [`exec` with a terminal parted stepped siblings](bugs/exec-with-a-terminal-parted-siblings.md)
- [Jumbo frames vanished, and were counted as delivered](bugs/jumbo-frames-vanished.md)
- [Memory went before its stored copies were read](bugs/memory-went-before-its-stored-copies-were-read.md)
- [One cut link stopped every large input](bugs/one-cut-link-stopped-large-inputs.md)
- [OpenEnv could not try a score again](bugs/openenv-could-not-try-a-score-again.md)
- [Rightful requests were refused as reused ids](bugs/rightful-requests-were-refused-as-reused.md)
- [The command line did not go round a cut link](bugs/the-command-line-did-not-go-round-a-cut-link.md)
- [The last lines of a build went unread](bugs/the-last-lines-of-a-build-went-unread.md)
- [The only host's place was never released](bugs/the-only-hosts-place-was-never-released.md)
- [The rewards page left out rollouts that raised](bugs/the-rewards-page-left-out-rollouts-that-raised.md)
- [`--trust-disk` made no quorum beside a learner](bugs/trust-disk-made-no-quorum-beside-a-learner.md)
- [Two limits of a damaged store](bugs/two-limits-of-a-damaged-store.md)
- [Two packs lost their order in time](bugs/two-packs-lost-their-order-in-time.md)
- [Unread input took twelve times its size](bugs/unread-input-took-twelve-times-its-size.md)
- [`up` succeeded while hosts refused etcd](bugs/up-succeeded-while-hosts-refused-etcd.md)
- [What no code can tell about etcd and exports](bugs/what-no-code-can-tell-about-etcd-and-exports.md)
- [A backup brought back a removed label](bugs/a-backup-brought-back-a-removed-label.md) (open)
- [`doctor` passed a disk that failed every write](bugs/doctor-passed-a-disk-that-failed-every-write.md)
- [Counting a request's fields cut an upload short](bugs/counting-fields-cut-an-upload-short.md)
- [A drain waited for another host's frozen engine](bugs/a-drain-waited-for-a-frozen-engine.md)
- [A test deleted the checkpoint that it meant to spare](bugs/a-test-deleted-the-checkpoint-that-it-meant-to-spare.md)
- [A base's trigger wrote to the project](bugs/a-bases-trigger-wrote-to-the-project.md)
- [A build's argument lost its white space](bugs/a-builds-argument-lost-its-white-space.md)
- [A client was not told that its fleet had gone back](bugs/a-client-was-not-told-that-its-fleet-went-back.md)
- [A command ran again in a new fleet](bugs/a-command-ran-again-in-a-new-fleet.md)
- [A crashing service counted as ready](bugs/a-crashing-service-counted-as-ready.md)
- [A damaged database beside a learner kept etcd down](bugs/a-damaged-database-beside-a-learner.md)
- [A dot in .dockerignore emptied the context](bugs/a-dot-in-dockerignore-emptied-the-context.md)
- [In machine version 2, a fork of the past forgot a frozen agent](bugs/a-fork-of-the-past-forgot-a-frozen-agent.md)
- [A healthy link stayed cut for the judge](bugs/a-healthy-link-stayed-cut-for-the-judge.md)
- [A hung `etcd-revision` stopped a hand-over](bugs/a-hung-note-stopped-a-hand-over.md)
- [A kustomization ignored edits](bugs/a-kustomization-ignored-edits.md)
- [A policy could void its trial through Harbor's tests](bugs/a-policy-voided-its-trial-through-harbors-tests.md)
- [A pruned parent looked after only four of its forks](bugs/a-pruned-parent-looked-after-four-forks.md)
- [A rate limit was taken for a full context](bugs/a-rate-limit-was-taken-for-a-full-context.md)
- [A refused advance spoilt its repeat](bugs/a-refused-advance-spoilt-its-repeat.md)
- [A repair overwrote the record of a checkpoint that other hosts had whole](bugs/a-repair-overwrote-a-checkpoints-results.md)
- [A repeated drain undid its undo](bugs/a-repeated-drain-undid-its-undo.md)
- [A rescued export kept an exposed port](bugs/a-rescued-export-kept-an-exposed-port.md)
- [A restore missed that its fleet went back](bugs/a-restore-missed-that-its-fleet-went-back.md)
- [A service that never passed its check was ready](bugs/a-service-that-never-passed-its-check-was-ready.md)
- [A set-up's last writes were not on the disk](bugs/a-set-ups-last-writes-were-not-on-the-disk.md)
- [A silent provider was scored at the time limit](bugs/a-silent-provider-was-scored-at-the-time-limit.md)
- [A slow clock misordered a list](bugs/a-slow-clock-misordered-a-list.md)
- [A streamed command never ended in a fork](bugs/a-streamed-command-never-ended-in-a-fork.md)
- [A tight loop lost the shell's state](bugs/a-tight-loop-lost-the-shells-state.md)
- [A twin was another process](bugs/a-twin-was-another-process.md)
- [A wait with a comment ran in bash](bugs/a-wait-with-a-comment-ran-in-bash.md)
- [Accepting a loss took a half-copied log](bugs/accepting-a-loss-took-a-half-copied-log.md)
- [An action ran in another folder](bugs/an-action-ran-in-another-folder.md)
- [An alternative could lead to another program](bugs/an-alternative-could-lead-to-another-program.md)
- [An election was called damage](bugs/an-election-was-called-damage.md)
- [An endless file hung a score](bugs/an-endless-file-hung-a-score.md)
- [An export kept a cancelled command](bugs/an-export-kept-a-cancelled-command.md)
- [An exposed port missed a caller that gave up sending](bugs/an-exposed-port-missed-a-caller-that-gave-up-sending.md)
- [An exposed port missed a server that gave up](bugs/an-exposed-port-missed-a-server-that-gave-up.md)
- [An outage of etcd timed a good command out](bugs/an-outage-of-etcd-timed-a-command-out.md)
- [`doctor` failed for good after a repair](bugs/doctor-failed-after-a-repair.md)
- [`doctor` passed a store that had gone](bugs/doctor-passed-a-store-that-had-gone.md)
- [`exec` guessed whether to wait for stdin](bugs/exec-guessed-whether-to-wait-for-stdin.md)
- [What an absent member named was kept only in a host's memory](bugs/former-roots-lived-in-a-hosts-memory.md)
- [Half a character crashed verifiers](bugs/half-a-character-crashed-verifiers.md)
- [Half a reply was run](bugs/half-a-reply-was-run.md)
- [Init could not read a pipe](bugs/init-could-not-read-a-pipe.md)
- [Kubernetes's tasks paid for an open kubelet and broken add-ons](bugs/kubernetes-paid-for-an-open-kubelet-and-broken-add-ons.md)
- [MCP voided a try that was cancelled early](bugs/mcp-voided-a-try-that-was-cancelled-early.md)
- [More builds differed from Docker's](bugs/more-builds-differed-from-dockers.md)
- [No limit ended a vector's episodes at once](bugs/no-limit-ended-a-vectors-episodes-at-once.md)
- [Nothing held etcd's files while no host ran](bugs/nothing-held-etcds-files-without-a-host.md)
- [Old machines counted lost frames as delivered](bugs/old-machines-counted-lost-frames-as-delivered.md)
- [One cut link stopped moves, drains and diffs, and filled a disk](bugs/one-cut-link-stopped-moves.md)
- [One damaged log kept etcd down](bugs/one-damaged-log-kept-etcd-down.md)
- [Output, and the ends of cancelled tasks, left without a digest](bugs/output-left-without-a-digest.md)
- [Overlapping mounts kept an old link](bugs/overlapping-mounts-kept-an-old-link.md)
- [Rescued members passed for another fleet's](bugs/rescued-members-passed-for-another-fleets.md)
- [Swarm's tasks paid for lost workers and refused customers](bugs/swarm-paid-for-lost-workers-and-refused-customers.md)
- [The first backup after an upgrade replaced a lost state](bugs/the-first-backup-after-an-upgrade-replaced-a-lost-state.md)
- [The judge kept a stale ARP entry](bugs/the-judge-kept-a-stale-arp-entry.md)
- [Three more replies were misread](bugs/three-more-replies-were-misread.md)
- [Times to live waited for one host](bugs/times-to-live-waited-for-one-host.md)
- [Two tests failed by chance on an overloaded machine](bugs/two-tests-failed-by-chance-at-a-load-of-170.md)
- [The test of a move during a stop often staged none](bugs/a-test-of-a-move-during-a-stop-staged-none.md)
- [verifiers ended an episode at a malformed call](bugs/verifiers-ended-an-episode-at-a-malformed-call.md)
- [Two tests met a timer](bugs/two-tests-met-a-timer.md)
- [A backup trusted states that its fleet had lost](bugs/a-backup-trusted-states-that-its-fleet-had-lost.md)
- [A blank copy stood in for an index](bugs/a-blank-copy-stood-in-for-an-index.md)
- [A command ran again after a rollback and a restore](bugs/a-command-ran-again-after-a-rollback-and-a-restore.md)
- [A member that was down pinned ever more checkpoints](bugs/a-down-member-pinned-ever-more-checkpoints.md)
- [A group call swallowed the news of lost writes](bugs/a-group-call-swallowed-the-news-of-lost-writes.md)
- [A member with a hung disk kept another from rejoining](bugs/a-hung-member-kept-a-joiner-out.md)
- [A member whose disk had hung named freed checkpoints](bugs/a-hung-member-named-freed-checkpoints.md)
- [A login or a remark in a reply was misread](bugs/a-login-or-a-remark-was-misread.md)
- [A lost mark passed for another fleet's](bugs/a-lost-mark-passed-for-another-fleet.md)
- [A rehearsal waited for an inherited stream](bugs/a-rehearsal-waited-for-an-inherited-stream.md)
- [A repeated restore passed lost clusters](bugs/a-repeated-restore-passed-lost-clusters.md)
- [A repeated undo undid a later drain](bugs/a-repeated-undo-undid-a-later-drain.md)
- [A restore missed a rollback to a moment within it](bugs/a-restore-missed-a-rollback-to-a-moment-within-it.md)
- [A retry was told that its call was not made](bugs/a-retry-was-told-that-its-call-was-not-made.md)
- [A slow digest passed for an outage](bugs/a-slow-digest-passed-for-an-outage.md)
- [Accepting a loss listed pruned clusters again](bugs/accepting-a-loss-listed-pruned-clusters.md)
- [An earlier undo stopped a drain's retry](bugs/an-earlier-undo-stopped-a-drains-retry.md)
- [An import believed an emptied list of listeners](bugs/an-import-believed-an-emptied-list-of-listeners.md)
- [An inner mount became a link](bugs/an-inner-mount-became-a-link.md)
- [An isolated host stopped large inputs](bugs/an-isolated-host-stopped-large-inputs.md)
- [An old survivor named a checkpoint that had been freed](bugs/an-old-survivor-named-a-freed-checkpoint.md)
- [Hosts that left together took every copy](bugs/hosts-that-left-together-took-every-copy.md)
- [Stopping every host failed their last checkpoints](bugs/stopping-every-host-failed-their-checkpoints.md)
- [A lost cluster came back only under a new id](bugs/a-lost-cluster-came-back-under-a-new-id.md), and so clusters now [go forward to what the hosts hold](going-forward.md)
- [A fork could vanish after `--accept-loss`, and a lost cluster could take a history that was given up](notes-that-know-their-history.md)
- [Cold clusters could be lost, or listed again, after `--accept-loss`](notes-of-cold-clusters.md)
- [An older state passed for a held one](bugs/an-older-state-passed-for-a-held-one.md)
- [An outage that had ended was scored at the time limit](bugs/an-outage-that-ended-was-scored-at-the-time-limit.md)
- [An unreadable tool call voided its episode](bugs/an-unreadable-tool-call-voided-its-episode.md)
- [Another host's death timed a command out](bugs/another-hosts-death-timed-a-command-out.md)
- [`diff --files` took the guest's clock for unset](bugs/diff-took-the-guests-clock-for-unset.md)
- [`up` and `down` dropped the last copies of etcd's snapshots](bugs/down-dropped-the-last-snapshots.md)
- [`exec` mishandled stdin when its rehearsal told nothing](bugs/exec-mishandled-stdin-without-a-rehearsal.md)
- [Half a character outside a reply's text](bugs/half-a-character-outside-a-replys-text.md)
- [Harbor gave 0 to a right answer with slow tests](bugs/harbor-gave-0-to-a-right-answer-with-slow-tests.md)
- [Harbor left a failed step out of the mean](bugs/harbor-left-a-failed-step-out-of-the-mean.md)
- [Inspect's time limit stopped the judge](bugs/inspects-time-limit-stopped-the-judge.md)
- [A damaged leader passed its audit by agreeing with its own copy](bugs/new-a-damaged-leader-passed-by-its-own-copy.md)
- [A checkpoint ended a command's wait for its clock](bugs/new-a-checkpoint-ended-a-commands-wait.md)
- [A right repair met Docker's timers](bugs/new-a-right-repair-met-dockers-timers.md)
- [Add-ons were judged by their settings](bugs/new-add-ons-were-judged-by-their-settings.md)
- [No action ran without /dev/stdin](bugs/no-action-ran-without-dev-stdin.md)
- [One full disk refused every create and restore](bugs/one-full-disk-refused-every-create-and-restore.md)
- [`protect` kept a cancelled command](bugs/protect-kept-a-cancelled-command.md)
- [Siblings parted across the upgrade](bugs/siblings-parted-across-the-upgrade.md)
- [The fuzzer of the API did not start](bugs/the-fuzzer-of-the-api-did-not-start.md)
- [Nothing kept track of `etcd-keeper`](bugs/the-keeper-was-lost-track-of.md)
- [The shorter of two retired logs was taken back](bugs/the-shorter-of-two-retired-logs-was-recalled.md)
- [`--trust-disk` copied a database with no audit](bugs/trust-disk-copied-a-database-with-no-audit.md)
- [Two damaged logs of five kept etcd down](bugs/two-damaged-logs-of-five-kept-etcd-down.md)
- [`up` and `down` on a folder that was moved while it ran](bugs/up-and-down-on-a-moved-folder.md)
- [A pipe as an artifact hung Harbor's job](bugs/a-pipe-as-an-artifact-hung-harbors-job.md)
- [A prune dropped a fork's last whole copy](bugs/a-prune-dropped-a-forks-last-manifest.md)
- [A stopping host whose reads failed trusted a copy that nobody had read](bugs/a-stopping-host-trusted-an-unread-copy.md)
- [A backup dropped a state that its fleet had lost and run past](bugs/a-backup-dropped-a-state-that-its-fleet-ran-past.md)
- [A host that died every six seconds kept its clusters](bugs/a-host-that-died-every-six-seconds.md)
- [A time to live ran slow with etcd](bugs/a-time-to-live-ran-slow-with-etcd.md)
- [An etcd that loses writes was accepted](bugs/an-etcd-that-loses-writes-was-accepted.md)
- [An export without its hashes was imported unchecked](bugs/an-export-without-its-hashes-was-imported-unchecked.md)
- [The keeper overlooked files that were replaced within a member's folder](bugs/the-keeper-overlooked-files-replaced-within-a-folder.md)
- [Two histories of etcd drew one era](bugs/two-histories-drew-one-era.md)
- [Two trusted voters removed each other](bugs/two-trusted-voters-removed-each-other.md)
- [etcd's own snapshots were not audited](bugs/etcds-own-snapshots-were-not-audited.md)
- [The judges' sweep](the-judges-sweep.md)
- [The judge gave up on a repair that had time left](bugs/the-judge-gave-up-on-a-repair-that-had-time-left.md)
- [A failed verdict earned the whole reward](bugs/a-failed-verdict-earned-the-whole-reward.md)
- [A task got another task's cached start](bugs/a-task-got-another-tasks-cached-start.md)
- [An action ran after the shell's state was lost](bugs/an-action-ran-after-the-shells-state-was-lost.md)
- [A program changed with no trace in its inode](bugs/a-program-changed-with-no-trace-in-its-inode.md)
- [An attached episode left its group](bugs/an-attached-episode-left-its-group.md)
- [Testing 3ed39298](testing-3ed39298.md), and [checking its leads and the limits of 78276454](checking-78276454.md)
- [Testing the fixes of 0.2.0](testing-0.2.0.md)
- [A test took two commands to run one after the other](bugs/a-test-took-two-commands-for-one-after-the-other.md)
- [A deposed host refused good input](bugs/a-deposed-host-refused-good-input.md)
- [A right repair met Docker's gossip](bugs/a-right-repair-met-dockers-gossip.md)
- [An exposed port misjudged outages](bugs/an-exposed-port-misjudged-outages.md)
- [A forward logged finished connections as failed](bugs/a-forward-logged-finished-connections.md)
- [A prune asked after what it had pruned](bugs/a-prune-asked-after-what-it-had-pruned.md)
- [A rehearsal misjudged stdin](bugs/a-rehearsal-misjudged-stdin.md)
- [A hang voided a trial whose solution fails](bugs/a-hang-voided-a-trial-whose-solution-fails.md)
- [A machine's `partition` did nothing](bugs/a-machines-partition-did-nothing.md)
- [A hardware watchpoint never fired](bugs/a-watchpoint-never-fired.md)
- [`diff --files` dated a write to before the cut](bugs/a-write-after-the-cut-was-dated-before-it.md)
- [An image without udev punished right repairs](bugs/an-image-without-udev-punished-right-repairs.md)
- [`coppice eval` blamed the model for its own request](bugs/eval-blamed-the-model-for-its-own-request.md)
- [`init` warned of a label that a node has](bugs/init-warned-of-a-label-that-a-node-has.md)
- [Tests of placement depended on the hypervisor](bugs/placement-tests-depended-on-the-hypervisor.md)
- [The page misled about episodes](bugs/the-page-misled-about-episodes.md)
- [Images with zstd layers, or with a variant, were refused](bugs/zstd-layers-and-variants-were-refused.md)
- [A diagnosis had a likelier suspect](bugs/a-diagnosis-had-a-likelier-suspect.md)

## Bugs of fc7e6b33

These were found in 0.2.0, or in the work that followed it. The first few entries are decisions and tests.

- [A fork for each probe](a-fork-for-each-probe.md)
- [Proving that a disk may go](proving-that-a-disk-may-go.md)
- [Taking turns at the journal](taking-turns-at-the-journal.md)
- [Testing what followed fc7e6b33](testing-what-followed-fc7e6b33.md)
- [A backup's recordings had none of the guarantees that its clusters have](bugs/a-backups-recordings-had-none-of-its-guarantees.md)
- [A cached set-up outlived its recording](bugs/a-cached-set-up-outlived-its-recording.md)
- [A client was not told of a lost write that another host had made](bugs/a-client-was-not-told-of-a-lost-write-at-another-host.md)
- [A closed terminal ended hosts and members](bugs/a-closed-terminal-ended-hosts-and-members.md)
- [A write or a command that had failed undid a later one](bugs/a-failed-call-undid-a-later-one.md)
- [One frozen host kept a group's cancellation from the others](bugs/a-frozen-host-kept-a-cancellation-from-the-others.md)
- [A hand-over gave up during an election](bugs/a-hand-over-gave-up-during-an-election.md)
- [A large backup was whole, and could not be restored](bugs/a-large-backup-could-not-be-restored.md)
- [A lost checkpoint hid a sound one](bugs/a-lost-checkpoint-hid-a-sound-one.md)
- [A malformed transaction wedged its host for ever](bugs/a-malformed-transaction-wedged-its-host.md)
- [A policy escaped its 0 by making a probe raise](bugs/a-policy-escaped-its-0-by-making-a-probe-raise.md)
- [A probe on the judge's machine ran BusyBox](bugs/a-probe-on-the-judges-machine-ran-busybox.md)
- [An unrecorded fork answered after its prune](bugs/a-pruned-unrecorded-fork-still-answered.md)
- [A restore did not mend a cold cluster, though it said so](bugs/a-restore-did-not-mend-a-cold-cluster.md)
- [A run's rollouts of one task were not siblings](bugs/a-runs-rollouts-were-not-siblings.md)
- [A second run with the same seed found its set-ups cached](bugs/a-second-run-found-its-set-ups-cached.md)
- [A server's outage was scored](bugs/a-servers-outage-was-scored.md)
- [A small host refused its own checkpoint](bugs/a-small-host-refused-its-own-checkpoint.md)
- [A stalled recovery held a backup for ever](bugs/a-stalled-recovery-held-a-backup.md)
- [A start was shared on a guess](bugs/a-start-was-shared-on-a-guess.md)
- [A verdict was taken for something else](bugs/a-verdict-was-taken-for-something-else.md)
- [An unreadable file of notes stopped all collection](bugs/an-unreadable-file-of-notes-stopped-collection.md)
- [`attach` counted a step whose record was unfinished](bugs/attach-counted-a-step-whose-record-was-unfinished.md)
- [Busy hosts starved a `protect`, and its winners expired](bugs/busy-hosts-starved-a-protect.md)
- [The E2B gateway lost variables, refused a second write, and renamed files](bugs/e2b-lost-variables-and-renamed-files.md)
- [`eval` dropped its limit on tokens, and ended in silence, and a vector rounded grades](bugs/eval-dropped-its-limit-and-ended-in-silence.md)
- [Harbor's adapter followed an agent's link, and an agent could void its trial before the tests](bugs/harbor-followed-an-agents-link.md)
- [Hosts exited with 0 and took the only copies](bugs/hosts-exited-with-0-and-took-the-only-copies.md)
- [Inspect's adapter scored what was not the model's, and missed what was](bugs/inspect-scored-what-was-not-the-models.md)
- [Looks and scores were shared beyond their digest](bugs/looks-and-scores-were-shared-beyond-their-digest.md)
- [Members with long logs never heard each other](bugs/members-with-long-logs-never-heard-each-other.md)
- [Offline siblings differed as their recording grew](bugs/offline-siblings-differed-as-their-recording-grew.md)
- [One direction of a relay failed, and the other waited for ever](bugs/one-direction-of-a-relay-failed-in-silence.md)
- [One revision named different events at different hosts](bugs/one-revision-named-two-events.md)
- [One host that could not read its disk failed every restore](bugs/one-unreadable-disk-failed-every-restore.md)
- [Probes saw what other probes had done](bugs/probes-saw-what-other-probes-had-done.md)
- [Replies had two grammars, and both were tested only with m0 to m4](bugs/replies-had-two-grammars.md)
- [Right repairs of the bundled tasks failed after a wait, a look or a mistake](bugs/right-repairs-failed-after-a-wait-or-a-look.md)
- [Served answers were changed on their way](bugs/served-answers-were-changed.md)
- [Faults of the object store cost sound clusters](bugs/the-object-store-cost-sound-clusters.md)
- [The web page misreported grades, answers and groups](bugs/the-page-misreported-rewards.md)
- [The shell's state lay in files that the guest could lose](bugs/the-shells-state-lay-in-files-that-the-guest-could-lose.md)
- [The upgrade threw away a host's notes of the journal](bugs/the-upgrade-threw-away-the-notes-of-the-journal.md)
- [One call on thousands of clusters restarted their host for ever](bugs/thousands-of-recoveries-restarted-their-host.md)
- [TRL's adapter read a model's thoughts as a part of its reply](bugs/trl-read-a-models-thoughts-as-its-reply.md)
- [Machine version 6 had changed after its release](bugs/version-6-had-changed-after-its-release.md)
- [A recovery failed when its standby was collected](bugs/a-recovery-failed-when-its-standby-was-collected.md)
- [A call that waited for a failed one left marks](bugs/a-waiting-call-left-marks.md)
- [A baseline was read in an outage](bugs/a-baseline-was-read-in-an-outage.md)
- [A probe of `keep` mended its own damage](bugs/a-probe-of-keep-mended-its-own-damage.md)
- [An empty note stopped an upgrade](bugs/an-empty-note-stopped-an-upgrade.md)
- [`attach` trusted a second run of `inject`](bugs/attach-trusted-a-second-run-of-inject.md)
- [`keep` was read before a goal that waits was met](bugs/keep-was-read-before-a-goal-that-waits-was-met.md)
