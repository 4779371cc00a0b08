# Counting good rollouts

**Decision:** the training benchmark counts a rollout only if every answer was right and its pace was 0.95 or better, and it has a mixed load beside the light one.
By that count `round-1` does far less than it reported. On 8 cores, offered 1,400 rollouts an hour of the light load, it refused none and answered
all rightly, but only 42 of 92 were good.

## The problem

The old benchmark counted a rollout that finished. An agent's thinking takes wall time, so a rollout finishes about as soon at a pace of 0.13 as at 1. Its guests have then
lived an eighth as long as a sibling's, and its reward is noise. The old count therefore rose with the offered rate until memory ran out, and rewarded a host for taking work that it could not do.

Its parents were also idle Swarms, at about 0.1 of a core. A Swarm with health checks or a few requests a second costs three times that, and one with a crash-looping service seventeen.
And *usable* was `/bin/true` in every copy, which a host could answer once for all 48.

## What is counted

| | |
|---|---|
| A **good** rollout | Every answer is right. On a live clock, guest time keeps 0.95 of wall pace from the end of the first command to the end of the last. |
| **Capacity** | The highest offered rate at which 95% of the rollouts *offered* are good. A refused rollout is not good, so refusing cannot raise it. |
| **Usable** | Every machine has echoed a token that is different in each copy. |
| **Spread** | The fastest sibling's pace less the slowest's, in one group. |

The client computes pace from the guest instant in each result and its own clock. It does not ask the host, so the same benchmark runs on `round-1`, and a host cannot flatter itself.

## The mixed load

[`bench/loads.py`](../bench/loads.py) has five families of parents, whose popularity falls as 1/rank: a Swarm with 8 requests a second, one with health checks, PostgreSQL under `pgbench`,
an idle Swarm, and bare machines. One step in ten arrives as a burst of three. Each rollout checks the sum of a large file that it inherited, and writes another, of 2 MiB to 1 GiB.
Losers are pruned one by one.

One group in twenty has a crash-looping service. The benchmark forks one copy, breaks it, waits 15 s and forks that, as a task's set-up would. Starting the loop in
each child would hide its cost from admission, which goes by the parent. Keeping a broken parent would charge 1.7 cores to the whole run.

## What we changed after trying it

**The number of steps is fixed.** Arrivals were a Poisson process, and a run of four minutes has about 20 steps. Two runs at one nominal rate could then differ by a fifth in
what they offered, which is more than the differences that we want to see. The benchmark now draws the times of a fixed number of steps, and gives each family its share of them.
A short run still has one crash loop or none, so compare only runs with one seed.

**`idle=10` cannot meet the figure.** Time for which a clock is stopped counts against its pace, and thinking is log-normal. With a mean of 2.5 s, about 7% of all thinking
lies beyond the tenth second of a pause. With a mean of 1 s, 4% of rollouts still lose too much, and so do half of the stragglers, which think three times as long. That is from a simulation of the pauses alone, and was
not run on a host. The benchmark's runs and `coppice.rl` use `idle=60`.

## What it shows

[Admission by CPU](admission.md) has the figures for both commits.

## What is missing

- [The search for capacity](earlier-measurements.md#good-rollouts) has had three to five trials for each commit and load, which only brackets it.
- One group in twenty has a crash loop, so a mixed run reaches 95% only if nearly all else is good too. A short run always has one, which is then up to a tenth of it.
- `--score` probes a throwaway fork with an operator's commands. It does not run a bundled task's judge.
- With 20 steps in a run, one refused group is 5%. A run that is to tell 94% from 96% needs some hundreds of steps.
