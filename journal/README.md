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
- [Floating point](floating-point.md) that is the same on every host.
- [The translator](the-translator.md), and [traces and doors](traces-and-doors.md), which overturned
  several of its conclusions. [Old and young code](old-and-young-code.md) is what a full store keeps.
- [The costliest loops](slow-loops.md): which were made fast, which are charged for, and which are still slow.
- [How we know that it is right](testing-the-machine.md), and [fuzzing it](fuzzing-the-machine.md).

## Inside the guests

- [Building an image](image-building.md) for RISC-V without privileges.
- [systemd, behind a small init](guest-init.md), and [the agent and its channel](guest-agent.md).
- [An agent that is down](an-agent-that-is-down.md), and the power cycle that brings it back.
- [What an idle swarm costs](an-idle-swarm.md), and [fewer instructions](fewer-guest-instructions.md) for a busy one.
- [A faster CPU](a-faster-cpu.md), as an environment's setting.
- [Caching a set-up](caching-set-up.md), entry by entry.
- [Kubernetes](kubernetes.md), compiled from Debian's source as a package of the image.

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
- Load: [counting good rollouts](good-rollouts.md), [admission by CPU](admission.md), [keeping siblings at one pace](catching-up.md), [lag and rank](lag-and-rank.md),
  [admitting stepped groups](admitting-stepped-groups.md), and
  [one account, for the disk and placement too](one-account.md).
- Memory: [keeping to the budget](budget.md), [making room](making-room.md),
  [a memory account for each cluster](a-memory-account.md),
  [six hundred stepped clusters](six-hundred-stepped-clusters.md), and [compressing them in RAM](compressed-ram.md).
- [Merging and compressing the cold pages of running clusters](cold-pages.md).
- [The slowest forks](the-slowest-forks.md), read one by one, and [a group's first commands](first-commands.md).
- [Hostile neighbours](hostile-neighbours.md), [what their attacks cost](what-an-attack-costs.md), and [blaming a cluster](blaming-a-cluster.md) whose
  guest crashes the engine again in every replay.
- [Two builds](two-builds.md), so that the release holds no planted bug.
- [Hangs](hangs.md): telling a stuck thread from a slow one.
- [Sanitizing a whole host](sanitizing-a-host.md), fibers and all.

## Losing nothing

- [Checking a replay's memory and disks](checking-a-replay.md), without making a fork or a command wait.
- [How the tree lies in etcd](tree-journal-layout.md), and
  [journalling before each answer](group-commit.md) without a write for each.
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
- [Upgrades that keep exactness](machine-versions.md): a cluster keeps its machine version.
- [An hour of faults](an-hour-of-faults.md) on real machines, and what it did not find.

## Many hosts

- [Where a group goes](placement.md), and whether a far sibling should
  [fetch or replay](fetch-or-replay.md).
- [Moving a running cluster](moving.md), and [rebalancing](rebalancing.md).
- [Three copies](three-copies.md), [losing a host](failover.md), and the [standbys](standbys.md) that
  shorten its replays. [Replaying before the lease lapses](speculative-replay.md).
- [An heir starts from the fork's cut, and a standby always has a base](the-cut-on-the-heir.md).
- [A scout foresees a far sibling's first pages, and likely parents are kept warm](warm-hosts.md), which beat [starting beside the parent](start-here-or-warm.md).
- [A pull takes scattered pages first, and a disk is read ahead](reading-at-link-speed.md).
- [Pages are sent as deltas, and stored whole](deltas.md).
- [What coordination costs](the-control-plane.md) as the fleet grows, and [a simulated fleet](fleet-simulation.md) of up to 1,000 hosts.
- [What thirty hosts showed](thirty-hosts.md), [what we did about a fleet's costs](fewer-hosts.md), [why a group is now spread](spreading-a-group.md), and [thirty hosts again](thirty-hosts-again.md).

## For those who train

- [Judging an outcome](judging-an-outcome.md), [what a score costs](the-cost-of-a-score.md), and
  [how much of a reward is noise](reward-noise.md).
- [A trainer that dies](a-trainer-that-dies.md), and the clusters that it leaves.
- [Going back](going-back.md) to any moment of a rollout.
- [One client](one-client-for-threads-and-asyncio.md) for threads and asyncio, and
  [the web page](the-web-page.md).

[The baselines](baseline.md) are the commits that later work is compared with.
[experiments/](experiments) has the programs and patches behind the entries' comparisons.
