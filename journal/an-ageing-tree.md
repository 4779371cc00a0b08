# An old tree's stream is steered by its siblings' faults

**Decision:** a fault on a far host brings its page's slice of the stream forward, and then its machine's. Three threads make the parts, scattered noise is sent, and the scout's pages leave in stages.
A first `docker node ls` on another host fell from 750 to 370 ms at the median, and *usable* by about 25 ms.

## The problem

On [thirty hosts](thirty-hosts-at-full-load.md), a fork's first `docker node ls` took 0.9 s in a new tree and 2 s after 45 minutes. Later commands did not slow down.
`tails.py aged` runs each winner flat out through 35 commands and 95 s of guest time, so 24 generations take minutes. We aged a Swarm in that way, and [listed](experiments/pages-by-age.patch) the pages that the command touches, beside the order in which the stream would send them.

| on each of two managers | generation 1 | generation 24 |
|---|---|---|
| pages that differ from the environment's | 19,000 and 17,800 | 28,700 and 28,200 |
| … that `node ls` needs, beyond the scout's | 2,209 and 1,835 | 2,996 and 1,644 |
| … … and that come after the 9,000 latest to be used | 783 and 355 | 1,565 and 561 |
| … … and that were left out as noise | 108 and 50 | 97 and 69 |
| reads that waited for the owner, in one sibling, with the stream held back | 763 | 1,269 |
| the whole stream, of five machines | 25 MB | 35 MB, which was its limit |

So the command needs a tenth of one machine's changes, from all through their order. It ends when the stream has nearly ended, and the stream grows with age. One thread made it, at about 30 MB/s.

## Wrong guesses

- **That old parents share ever less with other hosts.** One generation already rewrites two thirds as many pages as 24 do. A stream against the last generation's cut would be little shorter.
- **That the command mostly needs free pages, which it only clears.** A scout that allocates 24 MiB foresaw 10 to 41% of its pages. The rest are presumably the daemons' heaps.
- **That the stream's limit cut the needed pages off.** Under 2% were beyond it.

## Each change by itself

[An experiment](experiments/stream_variants.py) forked four generations of three trees, on seven idle hosts of 4 cores with a round trip of 2 ms. Each [variant](experiments/stream-variants.patch) put four siblings on a host of its own, in random order.
Where a command had over 1,200 faults, most were served by that host's own disk, which had a checkpoint of the tree. Those forks are in the last column only.

| a first `node ls`, ms | forks | median (range) | median of all 12 |
|---|---|---|---|
| as it was | 8 | 747 (542 to 833) | 653 |
| with scattered noise | 11 | 736 (559 to 897) | 726 |
| steered by faults | 9 | 572 (348 to 737) | 492 |
| both | 11 | 601 (374 to 685) | 592 |
| **both, and three parts made at once** | 12 | 370 (257 to 547) | 370 |

A second `node ls` takes about 160. **Sending noise shows no gain.** We kept it because no faster stream could save those 50 to 100 round trips, and did not time three threads without it.
The owner had one reader here. With two, its link allows no less than 0.6 s for the whole stream, so steering should matter more and threads less.

Steering gained less than the factor of five that we had hoped for. We take the reason to be the siblings' timers, which fault on every machine: 180 ms of idling touch 20 to 350 changed pages on each. So the scout now idles for up to 0.8 s, in place of the pause before the other pages. That change was not timed by itself.

With the scout's command in stages of 0.7 ms, 24 siblings on six hosts were usable after 151, 170 and 190 ms, against 174, 198 and 219 (medians of six forks, in the three runs). With one receiver, on a busy machine, it made no difference that we could see.

## Found on the way

- **Hints of where a blob is went wrong as a host aged.** Their table kept no part of the hash, so once a slot had been used, any blob that fell in it was first asked of the wrong host. A slot now has 16 bits of the hash. We did not count how often that happened.
- **A host could hear of its siblings before it heard of its relay,** and then asked the owner. The simulation had allowed for that, and we take it to be why a test of relays failed once on a crowded machine. A new group now waits up to 200 ms for the owner's call.
- **A cycle of relays** needs no timeout. Each host is told how many relays are above it, and waits only for one that has fewer. We had first thought of a path in the heartbeats, which finds a cycle only after a heartbeat for each hop.
