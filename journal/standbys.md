# Standbys: a recent cut on the heir, in place of three checkpoints

## The problem

Thirty real hosts at their peak showed two faults. A killed host's clusters took up to 212 s to answer,
where 30 are allowed. And the fullest disk grew to 13.7 GiB in 18 minutes. We had thought that they pulled
against each other: earlier checkpoints would shorten the replays and fill the disks faster.

We reproduced both on eight real hosts of 8 cores, with `bench/training.py --rate 5400 --think 2.5 --seed 85`,
which keeps every core busy and reaches 60 clusters a host. After 310 s we killed a host, and
`bench/failover.py --clusters 0` asked all of its clusters at once. Eight hosts are a harder case than thirty:
each heir has nine clusters to replay, and not four at most. Every figure below is from one run.

The counters showed what we had not guessed.

- **Checkpoints did not bound the replay at all.** A host wrote them one at a time, and under load it managed
  one every 8 s, while its clusters earned one every 4. So the limit of 30 s of CPU time was a fiction.
- **Four hosts of seven inherited everything**, up to 18 clusters each, and none had their pages.
- **Collection starved itself.** It rests for twenty times the CPU time that it took. We measured 13 to 16 s
  for a store of 3 GiB, so it ran every five minutes, and a larger store meant a longer rest.

## One copy is enough

A checkpoint needs three copies because the journal then forgets the history before it. But a rollout's history
is a few dozen commands, and is pruned within minutes anyway. We were paying for durability that we already had.

So a *standby* replaces nothing. It is a cut with one copy, on one other host, and if that is lost a replay just
starts further back. It goes from the owner's memory by the path that far forks use, so it is written to one disk
and not three. And since it can go to any host, it goes to the one that would inherit the cluster, which then has
nothing to fetch. A cluster gets one for each 14 to 18 s of CPU time; the limit differs by cluster because
siblings would otherwise all come due together. Its own checkpoints wait for 150 s, which few rollouts reach. A
fork's cut still gets three copies, since all that is long-lived passes through one.

Heirs are chosen when the standby is sent. One that runs the cluster's siblings has most of its pages already, so
it comes first, but only up to half as many clusters as it has cores, or an even share if that is more.

| | before | standbys |
|---|---|---|
| clusters on the killed host; heirs; most for one | 53; 4; 18 | 61; 7; 9 |
| answered after: median, last | 50, 118 s | 19, 41 s |
| cuts saved by the whole fleet in the first 300 s | 190 | 578 |
| sent between hosts by then | 19.6 GiB | 22.7 GiB |
| the median disk at 300 s, and at 440 s | 3.7, 5.3 GiB | 2.5, 2.9 GiB |

So three times as many cuts cost a sixth more traffic. We had hoped for less traffic, and did not get it: a
standby is 35 to 40 MB whatever we do, because a guest rewrites the same pages over and over.

## Where a replay's time went

That still missed 30 s, and a replay took about three times its CPU time. We suspected the scheduler, and were
wrong. With counters in the engine, a replay with 64 shares was in a slot for nine tenths of its time or
more. It was *blocked* there: one that needed 3.7 s of CPU time waited 11.8 s for 24,588
pages, one at a time, from its own host's disk. Each is a round trip to the daemon, and on a host with no idle
core that takes 0.5 ms.

| tried | what happened |
|---|---|
| Several threads for a replay's members, even on a busy host | No gain that we could tell from the differences between heirs. |
| Keeping the slot while waiting for a page | A wait took 0.2 ms, against 0.25 to 0.5 on the other heirs. But replays that wait for a dead peer would then hold every slot, and stop forks. |
| Loading all of the cut's memory beside the replay | It took 3 to 22 s, since it read the branches one by one, and all of the environment's cold pages too. |
| **Loading first, a level at a time, what no other tree on the host refers to** | Kept. With 42 clusters on the killed host, they answered after 17 s at the median. All but one had been replayed within 28 s, and that one took 36.5. |

The last needs no list of hot pages. What sets a cut apart from its running siblings was written lately, and what
they share and have never needed is cold. That run also had a faster translator, and six clusters for each heir and not
nine, so we cannot say how much of the gain is this change's. We did not find out what held up the last cluster.

Our first run of standbys had a seed that brought 120 clusters to each host, twice what fits, with pages being
spilled, and replays with sixteen shares. Some had not answered after 110 s. A limit on CPU time bounds nothing on a
host that has no CPU to give.

## Collection

It now also runs whenever the store has grown by half since the last, or half of the roots have gone, so its rest
can no longer decide the store's size. Marking the branches in the order of the disk, with look-ups in batches,
gained less than we expected: 5 to 10 s for 2.2 to 3.4 GiB. Moving frames to a new pack without unpacking them
brought that to 3 to 9 s. With 60 clusters a host, a store now saws between 2 and 4 GiB, and the fullest that we saw
in ten minutes was 4.8. We have not run it for longer. In the last run, 20 s after the last prune, the median
store was back at 0.3 GiB. One still held 3.1 after 40 s, when we stopped looking.

Over that whole run, hosts sent each other 94 MiB a rollout, nine tenths of it standbys. All 576 rollouts finished
with right answers, though the slowest command took 85 s.
