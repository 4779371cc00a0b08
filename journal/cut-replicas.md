# A cut goes to another host as one stream of patches

**Decision:** a far host makes a *replica* of a fork's cut from one stream. The stream has the pages that differ from the environment's, as XORs, hot ones first. They are encoded once, in the owner's engine, and decoded straight into the other engine's RAM.
It replaced loans, forecasts, the list of recently used blobs, and preloads of running parents. 1a84d50 is the last commit that has those.
With the other changes of its day, *usable* p50 fell to 0.55 to 0.79 of 207145a's and the first `docker node ls` to 0.39 to 0.57, against goals of 0.4. CPU time outside guests fell to 0.43 to 0.62.

## The problem

On seven hosts of 4 cores, 207145a had a group of 24 usable after 323 ms at the median, and its first `docker node ls` after 1.5 s. A far host made five round trips in series, and then 70 to 200 reads that each waited for the owner.
The daemons spent 13 to 27 ms of CPU time on each MiB of pages. XOR and zstd need 1.6 to send one and 0.6 to receive it, and SHA-256 0.85.

| a host that holds only the environment lacks | for a first echo | and `node ls` | the whole cut |
|---|---|---|---|
| pages | 1,400 to 1,600 | 3,500 to 5,600 | 47,000 to 64,000 |
| MB as plain frames | 1.0 to 1.2 | 2.7 to 4.5 | 31 to 40 |
| MB as deltas | 0.32 to 0.44 | 1.0 to 2.1 | 15 to 21 |

A copy that is a minute old saves about 1 MB of that, and costs 15 to 21 to send. So a running parent is no longer preloaded.

## The choices

These were decided by the arithmetic above. Only the chosen one of each was built.

| question | chosen | not chosen, and why |
|---|---|---|
| The base | The environment. Every host has it, so one encoding serves all. | The nearest cut that both have sends fewer bytes, but differs from host to host. |
| Naming a page | By place. The branch above it has its hash. | By hash, with its base's, adds 64 bytes to a page that averages under 300. |
| Who opens the stream | The receiver, when told to. That round trip hides behind the owner's hashing. A lost `Prepare`, a restarted receiver and a `diff` then use the same code, and the open stream is the lease. | A pure push needs a second call for each of those. |
| The pages of `node ls` | All that differ, the latest to be used first. | A scout that runs `docker node ls` is exact, but the product cannot know the command. One that repeats earlier siblings' commands would run them on five machines, at 130 to 220 ms of CPU time each. **It is the next thing to try**, since the stream needs several times its bytes. |
| Noise | Left out of the stream, if under a sixteenth of its bytes are zero or match the base. | A sibling that scans such pages fetches them on demand meanwhile, so they would cross twice. |
| Storing | From RAM, and then a pull of what remains. For an ordinary Swarm that pull was 0 to 435 bytes. | Never storing saves about 4.5 ms a MiB, but an heir that has the fork's cut needs only half of a standby. |
| Standbys, moves and checkpoints | They keep the pull by hash, and share the offers and the link's budget. | A push against a base sends again all that a long-lived cluster has changed, where a pull asks only for what is new. |

## Measurements

    bench/tails.py swarm --threads 4 --memory 12GiB --group 24 --rate 4500 --seconds 100 --seed SEED

Seven hosts on 32 quiet cores, with links of 1.3 ms and 112 MB/s. Each cell has three runs, alternated, of only 4 or 5 forks each. The third pair's virtual CPUs had to wait for real ones.
The new build also has that day's placement, admission and failover, and refused 48 of 360 rollouts against 24. **So these are not this change's gains alone**, which we did not measure. It did not yet make a part while the last was on the link.

| | 207145a | new |
|---|---|---|
| *usable* p50, ms | 357, 445, 625 | 281, 246, 415 |
| first `docker node ls` p50, ms | 1,663, 1,233, 2,534 | 946, 654, 982 |
| CPU time outside guests, s | 659, 406, 768 | 286, 252, 377 |
| ... as a share of all | 26%, 26%, 27% | 18%, 21%, 22% |
| preloads, MB | 108, 30, 289 | 0 |
| reads that waited for a peer | 9,454, 9,970, 3,827 | 7,723, 5,386, 4,884 |
| page faults, thousands | 178, 162, 174 | **280, 236, 249** |

A first command waits 91 to 122 ms for its sibling to start, and then runs for 40 to 66. Six copies of 0.8 MB are 43 ms of the owner's link, so fewer bytes or a relay come next.

Page faults got worse. We suspect the environment's own pages, which the list of recently used blobs used to bring from a host's disk in batches. The stream names only the scout's.
Naming those that the owner has used lately would cost a few bytes each. We did not confirm the cause.

Over half of the daemons' remaining CPU time is on short-lived threads, which make and decode deltas. Standbys are now most of those bytes. Both hosts read each base from disk, and the receiver compresses each page again.
Plain frames for standbys should cost a quarter of that CPU time, for twice the bytes, by arithmetic.

## Wrong guesses

**We expected the scout to hide behind the hashing.** Results now carry digests, so a cut is mostly hashed already. On two overloaded hosts it was shared after 3 and 24 ms, while the scout took 139 and 203 ms, and its patch 65 and 81 more.
So the places that the environment's last scout touched now go out as a guess while the scout runs, and receivers learn those places too. We did not measure the guess by itself.

**We expected 0.4 MB before the first command.** It was 0.8 MB, for 10,400 places: the scout runs a shell and 10 ms of timers on five machines.

**We expected compression to be most of the CPU time outside guests.** In a profile of three overloaded hosts after this change, zstd was about a seventh of it. The kernel's clearing of fresh memory was a tenth, the store's catalog
(mostly for collections) another, and switches between threads a third tenth. Faults that the host's own disk serves remained many: 118,000 in 100 s.

**A base outlived its clusters.** Hosts kept an environment open for ten minutes after its last use, so an empty fleet still held pages, which the fault tests refuse. It now closes with the fleet's last cluster of that environment.

## Slow links

A ping queues behind the data in its socket, so a write that one host passed to another over 400 kB/s began again for ever, as [a client's had](bugs/a-slow-link-looked-like-a-frozen-host.md). When a ping goes unanswered, the host is now asked on a fresh connection.
If it answers there, that lane's timeout on pings grows eightfold, for ten minutes. A frozen or partitioned host does not answer, so it is noticed as soon as before. The test's 6 MiB had not arrived in 150 s; the whole test now takes 86.

## Left undone

One record of peers' health, in place of each part's own list of hosts to avoid. A relay of the stream from host to host: the owner's link carries every copy, about 8 MB for each host. The simulation drives only the receiving side.
