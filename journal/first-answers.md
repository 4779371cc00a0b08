# What a group's first answers wait for

**Decision:** a group that leaves its host is spread until each host can run its first commands in one wave, its first results share a write to etcd, and bulk gives way to them.
On eight busy hosts that took a lone fork's *usable* from 172 and 202 ms to 160 and 165 at the median. **No gain is shown in the tail there, in bursts, or on three idle hosts.**
[Thirty hosts](thirty-hosts-again.md) are the later test.

## What only more machines can say

This was written down before any machine was borrowed.

**Which step makes the slowest sibling of a fork slow,** when a group of 48 spans eight busy hosts, each with its own cores and network? The one machine at hand had four crowded cores to spare, on which
48 first commands time only each other. Eight hosts of 8 cores are the fewest over which a group spreads as it does on thirty.

## The last sibling's steps

[probe.py](experiments/first-answers/probe.py) forked running Swarms into 48, beside 3,000 light rollouts an hour. [explain.py](experiments/first-answers/explain.py) found each fork's last sibling in the hosts' logs,
which now also have the steps of each offer and replica. The two builds ran by turns for 100 s each, on the same virtual machines. One or two hosts at a time lost over 30% of their CPU time.

| lone forks: p50, p90, ms | before | after | before | after |
|---|---|---|---|---|
| forks | 41 | 43 | 40 | 39 |
| **usable** | 172, 206 | 160, 228 | 202, 296 | 165, 254 |
| *ready* | 34, 49 | 33, 44 | 35, 53 | 34, 66 |
| the client and the network | 14, 27 | 15, 28 | 15, 27 | 17, 31 |
| the last sibling waits for its first pages | 27, 60 | 25, 69 | 15, 70 | 21, 52 |
| it runs its command | 57, 74 | 44, 73 | 66, 139 | 48, 74 |
| its result is recorded | 26, 34 | 22, 37 | 33, 51 | 28, 52 |
| siblings on its host | 11, 14 | 6, 7 | 14, 22 | 6, 8 |
| *usable* in bursts of three, which overfill eight hosts | 209, 300 | 215, 299 | 221, 333 | 384, 535 |

In the last column one host was [shunned](sick-hosts.md) for its stolen CPU time, so seven took each burst. We did not find out whether that is the whole cause.

**No one step is the tail.** We expected the wait for pages to be. But each of four steps takes 20 to 60 ms, any of them can take three times that on a host that has just lost its cores, and a group takes the worst of its hosts.
That also limits what spreading can gain: a smaller share runs sooner, and there are more hosts to be unlucky on.

## The changes

They were timed only together, so each gain below is read from the step that it touches.

| change | why | gain |
|---|---|---|
| One wave of first commands | Placement spread a group by its average load, so the least busy host took 12 to 20 siblings. A host's slowest first command ran for 23 ms with up to 8 siblings, 37 with 12, 47 with 16 and 84 with more. | 13 to 18 ms at the median. It costs two or three more fetches of each cut. |
| A shared write for few results | A host has one write under way. With under six siblings the first result took it at once, and the rest waited for it and then for their own. | 4 or 5 ms. |
| No wait for news if the group cannot stay | In a burst, reserving took 73 and 127 ms, nearly all of it [the wait for news](a-burst-of-forks.md). On a busy fleet some host is always getting busier. | Not shown: reserving in a burst still took 51 to 65 ms at p90, since eight hosts hardly hold one. |
| Bulk gives way | The patches that follow the first pages took a far host more CPU time than its first commands. They now wait while those run and no thread is free. | Not shown. A next `docker node ls` took 228 and 229 ms from the fork, against 206 and 210. |
| `rl.start` preloads | It knows no group's size, so it takes that of the last. | Not timed. It needs a pause between the start and its fork. |

## Three idle hosts

    build/bin/python bench/forks.py idle --hosts 3 --threads 8 --memory 16GiB --forks 40

On 32 idle cores, by turns, *usable* p99 was 321, 192, 302, 260 and 389 ms before these changes, and 327, 237, 360, 295 and 320 after. The medians were 114 to 140 ms in both.
[each_fork.py](experiments/first-answers/each_fork.py) shows that the p99 is nearly always the first fork, or the first that crosses hosts. Later ones took 97 to 246 ms.

- **The first fork takes about 170 ms or 300.** We took the slow runs for those in which all three hosts were reading the environment's memory, each on eight threads and as many of its daemon's. So that reading now takes a quarter of the threads.
  **That did not help.** In four more pairs, p99 was 251, 302, 348 and 260 ms on f7ac2980, and 350, 304, 319 and 308 on 5b676ab3.
- **The first fork itself has got worse.** It took over 290 ms in three runs of nine before these changes, and in eight of nine after. Hosts now look for an environment to warm every 250 ms, in place of every second, and run its scout first.
  So that scout nearly always meets the first fork, which fits those odds. We have not confirmed it. Try the second again, or leave out the scout on a host that already runs the environment's clusters.
- **The rule that keeps siblings off cold hosts does nothing on three.** A host that holds a checkpoint of the parent counts as warm, and a new root's checkpoint is on three hosts. We did not change that.

## What did not work

- **The places of the environment's own scout,** as the start of a host's first stream. The first fork to cross hosts took 237 to 327 ms with them, and 152 to 389 without. They were taken out again.
- **The client.** Sending 48 commands and reading their answers takes it 21 ms of CPU time, so a burst of three takes over 60. No function has more than 3% of that.

## What stands in the way

A median fork is 34 ms to be ready, 15 in the client, 25 for the first pages, 45 to run and 25 to be recorded. Two of those are writes to an etcd whose machines lost up to half of their CPU time.
Not yet tried: hashing the cut during the round of reserving (about 8 ms), and two writes under way from one host (about 8).
